apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tessera.nodeLabels" . | nindent 6 }}
---
# A flood on the port for peers would slow payments, so only nodes may reach it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "tessera.nodeLabels" . | nindent 6 }}
  ingress:
    - ports: [{port: 7401}, {port: 7403}]
    - ports: [{port: 7402}]
      from:
        - podSelector:
            matchLabels: {{- include "tessera.nodeLabels" . | nindent 14 }}
