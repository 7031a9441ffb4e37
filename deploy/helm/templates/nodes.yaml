{{- $domain := include "tessera.domain" . }}
{{- $join := list }}
{{- range $key, $set := .Values.sets }}
{{- range until (int (min $set.nodes 3)) }}
{{- $join = append $join (printf "%s-%s-%d.%s:7402" $.Release.Name $key . $domain) }}
{{- end }}
{{- end }}

{{- range $key, $set := .Values.sets }}
{{- $name := printf "%s-%s" $.Release.Name $key }}
{{- if gt (len $name) 52 }}
{{- fail (printf "%s is over 52 characters, so Kubernetes would make no pods for it" $name) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tessera.labels" $ | nindent 4 }}
spec:
  replicas: {{ $set.nodes }}
  serviceName: {{ $.Release.Name }}-nodes
  # A new or rebooted node is not ready until it hears its peers.
  podManagementPolicy: Parallel
  # The sets would roll side by side, and stop a node in every zone at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "tessera.nodeLabels" $ | nindent 6 }}
      tessera/set: {{ quote $key }}
  template:
    metadata:
      annotations: {{ toJson $.Values.podAnnotations }}
      labels: {{- include "tessera.nodeLabels" $ | nindent 8 }}
        tessera/set: {{ quote $key }}
    spec:
      {{- include "tessera.pod" $ | nindent 6 }}
      terminationGracePeriodSeconds: 60
      priorityClassName: {{ quote $.Values.priorityClassName }}
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" $set.zone) $.Values.nodeSelector | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tessera.nodeLabels" $ | nindent 18 }}
      initContainers:
        # The kubelet makes a hostPath for root alone, and fsGroup does not apply to it.
        - name: own-anchors
          image: {{ include "tessera.image" $ }}
          command: [/usr/bin/chown, "65532:65532", /run/tessera]
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          resources: {{ toJson $.Values.resources }}
          volumeMounts:
            - {name: anchors, mountPath: /run/tessera}
      containers:
        - name: tessera
          image: {{ include "tessera.image" $ }}
          args:
            - serve
            - --name=$(POD_NAME)
            - {{ printf "--zone=%s" (list $set.region $set.zone | compact | join "/") | quote }}
            - --advertise=$(POD_NAME).{{ $domain }}
            - --join={{ join "," $join }}
            - --anchors=/run/tessera
            {{- range $.Values.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Commands under `kubectl exec` take these two as well.
            - {name: TESSERA_CERTS, value: /etc/tessera/certs/$(POD_NAME)}
            - {name: TESSERA_ADDR, value: "$(POD_NAME).{{ $domain }}:7401"}
            {{- range $.Values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: grpc, containerPort: 7401}
            - {name: peers, containerPort: 7402}
            - {name: https, containerPort: 7403}
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          {{- include "tessera.unprivileged" $ | nindent 10 }}
          resources: {{ toJson $.Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tessera}
            - {name: anchors, mountPath: /run/tessera}
            - {name: certs, mountPath: /etc/tessera/certs, readOnly: true}
            - {name: sorting, mountPath: /var/tmp}
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        # Commands that read an archive sort there.
        - {name: sorting, emptyDir: {}}
        # The anchor must be in memory and outlast the pod, or each new pod would count as a reboot.
        - name: anchors
          hostPath:
            path: /run/tessera-pods/{{ $.Release.Namespace }}/{{ $.Release.Name }}
            type: DirectoryOrCreate
        # A set's pods have one template, so each mounts the secrets of all. A missing one stops only its own node.
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              {{- range until (int $set.nodes) }}
              {{- $pod := printf "%s-%d" $name . }}
              - secret:
                  name: {{ $pod }}
                  optional: true
                  items:
                    {{- range list "ca.crt" "tls.crt" "tls.key" }}
                    - {key: {{ . }}, path: {{ $pod }}/{{ . }}}
                    {{- end }}
              {{- end }}
        {{- range $.Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ quote $.Values.storage.className }}
        resources:
          requests: {storage: {{ quote $.Values.storage.size }}}
{{- end }}
