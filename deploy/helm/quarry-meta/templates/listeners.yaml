{{- $labels := include "quarry.selector" (list . "listener") -}}
# Its name resolves to every ready listener, for HAProxy and for clients' seeds.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-listeners
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- $labels | nindent 4 }}
  {{- include "quarry.servicePorts" . | nindent 2 }}
---
# One address for JSON and S3 callers.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 7101}
    - {name: s3, port: 7102}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-listeners
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: {{ .Values.listeners.maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- if .Values.listeners.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-listeners
  labels: {{- $labels | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ .Release.Name }}-listener}
  minReplicas: {{ .Values.listeners.count }}
  maxReplicas: {{ .Values.listeners.autoscaling.maxCount }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ .Values.listeners.autoscaling.cpuPercent }}}
  behavior:
    scaleDown: {stabilizationWindowSeconds: 3600}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-listener
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-listeners
  {{- if not .Values.listeners.autoscaling.enabled }}
  replicas: {{ .Values.listeners.count }}
  {{- end }}
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # A restarted listener is slow until its cache has filled, so an update pauses after each one.
  minReadySeconds: 30
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "quarry.pod" (list . .Values.listeners) | nindent 6 }}
      {{- include "quarry.zones" (list . "listener" "ScheduleAnyway") | nindent 6 }}
      containers:
        - name: listener
          {{- include "quarry.container" (list . .Values.listeners) | nindent 10 }}
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          args:
            - listener
            - --id=$(POD_NAME)
            - --seeds={{ include "quarry.namedSeeds" . }}
            - --credentials=/etc/quarry-meta
            - --data-dir=/var/lib/quarry-meta
            - --listen=0.0.0.0:7100
            {{- range .Values.listeners.args }}
            - {{ quote . }}
            {{- end }}
          {{- include "quarry.node" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quarry-meta}
            - {name: credentials, mountPath: /etc/quarry-meta, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ .Release.Name }}-listener, defaultMode: 0440}
  volumeClaimTemplates:
    {{- include "quarry.claim" (list "data" .Values.listeners.storage) | nindent 4 }}
