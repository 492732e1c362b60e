apiVersion: v2
name: quarry-meta
description: The replicated metadata service for the Quarry object store
type: application
version: 0.7.0
appVersion: 0.7.0
# For StatefulSet ordinals that start at 1, and the label with a pod's ordinal.
kubeVersion: ">=1.31.0-0"
