apiVersion: v2
name: tessera
description: A leaderless, strictly serializable key-value store
version: 0.11.0
appVersion: 0.11.0
kubeVersion: ">=1.25.0-0"
