# Gives each node its name. Nodes must find each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tessera.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 7401, appProtocol: tls}
    - {name: peers, port: 7402, appProtocol: tls}
    - {name: https, port: 7403}
---
# Leads applications to a node that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  selector: {{- include "tessera.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 7401, appProtocol: tls}
