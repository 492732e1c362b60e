# Restarting listeners
