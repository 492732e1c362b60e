# One budget for the traffic that a client adds
