{{- if and .Values.init.enabled .Release.IsInstall }}
{{- $founders := list }}
{{- range $key, $set := .Values.sets }}
{{- range until (int $set.nodes) }}
{{- $founders = append $founders (printf "%s-%s-%d.%s:7401" $.Release.Name $key . (include "tessera.domain" $)) }}
{{- end }}
{{- end }}
{{- if lt (len $founders) 3 }}
{{- fail "a cluster needs at least three nodes in `sets`" }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "tessera.labels" . | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- include "tessera.labels" . | nindent 8 }}
        app.kubernetes.io/component: init
    spec:
      {{- include "tessera.pod" . | nindent 6 }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.nodeSelector }}
      containers:
        - name: init
          image: {{ include "tessera.image" . }}
          args: {{ prepend .Values.init.args "init" | toJson }}
          env:
            - {name: TESSERA_CERTS, value: /etc/tessera/certs}
            - {name: TESSERA_ADDR, value: {{ join "," $founders | quote }}}
            # A restore reaches the archive as the nodes do.
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          {{- include "tessera.unprivileged" . | nindent 10 }}
          volumeMounts:
            - {name: certs, mountPath: /etc/tessera/certs, readOnly: true}
            - {name: sorting, mountPath: /var/tmp}
            {{- range .Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        # Commands that read an archive sort there.
        - {name: sorting, emptyDir: {}}
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ .Release.Name }}-init}
        {{- range .Values.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
