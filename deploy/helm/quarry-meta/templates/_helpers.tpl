{{/* Each template that takes a list gets the root context first. */}}

{{/* Takes the root and a component. */}}
{{- define "quarry.selector" -}}
app.kubernetes.io/name: quarry-meta
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* Every voter's native address, with commas between them. */}}
{{- define "quarry.seeds" -}}
{{- $seeds := list }}
{{- range $i := until (int .Values.voters.count) }}
{{- $seeds = append $seeds (printf "%s-voter-%d.%s-voters.%s.svc.%s:7100" $.Release.Name (add1 $i) $.Release.Name $.Release.Namespace $.Values.clusterDomain) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{/* The seeds of listeners and billing. Only a first install comes before the history exists. */}}
{{- define "quarry.namedSeeds" -}}
{{- if .Values.history }}
{{- if not (regexMatch "^[0-9a-f]{16}$" (toString .Values.history)) }}
{{- fail "history must be 16 hexadecimal digits, given with --set-string" }}
{{- end }}
{{- print "history=" .Values.history "," }}
{{- else if .Release.IsUpgrade }}
{{- fail "set history to the id that 'quarry-meta seeds' prints. See docs/operations/kubernetes.md" }}
{{- end }}
{{- include "quarry.seeds" . }}
{{- end }}

{{/* Takes the root and a pod's values. */}}
{{- define "quarry.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
terminationGracePeriodSeconds: 30
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
{{- end }}

{{/* Takes the root and a container's values. It ends inside env, so that more can follow. */}}
{{- define "quarry.container" -}}
{{- $root := first . -}}
image: {{ printf "%s:%v" $root.Values.image.repository ($root.Values.image.tag | default $root.Chart.AppVersion) | quote }}
imagePullPolicy: {{ $root.Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources: {{ toJson (last .).resources }}
env:
  - name: QUARRY_META_JAVA_OPTS
    value: {{ (last .).javaOptions | quote }}
{{- end }}

{{/* The ports and probes of a voter or listener. */}}
{{- define "quarry.node" -}}
ports:
  - {name: native, containerPort: 7100}
  - {name: api, containerPort: 7101}
  - {name: s3, containerPort: 7102}
# A large store can take minutes to open, and the ports open after it.
startupProbe:
  httpGet: {path: /healthz, port: api}
  periodSeconds: 2
  failureThreshold: 1800
livenessProbe:
  httpGet: {path: /healthz, port: api}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 12
readinessProbe:
  httpGet: {path: /readyz, port: api}
  periodSeconds: 1
  timeoutSeconds: 2
  failureThreshold: 2
{{- end }}

{{- define "quarry.servicePorts" -}}
ports:
  - {name: native, port: 7100}
  - {name: api, port: 7101}
  - {name: s3, port: 7102}
{{- end }}

{{/* Takes a volume's name and its values. */}}
{{- define "quarry.claim" -}}
- metadata: {name: {{ first . }}}
  spec:
    accessModes: [ReadWriteOnce]
    {{- with (last .).className }}
    storageClassName: {{ quote . }}
    {{- end }}
    resources: {requests: {storage: {{ (last .).size | quote }}}}
{{- end }}

{{/* Takes the root, a component, and what to do if it cannot be spread evenly. */}}
{{- define "quarry.zones" -}}
{{- if (first .).Values.zoneLabel -}}
topologySpreadConstraints:
  - topologyKey: {{ (first .).Values.zoneLabel | quote }}
    maxSkew: 1
    whenUnsatisfiable: {{ last . }}
    labelSelector:
      matchLabels: {{- include "quarry.selector" (initial .) | nindent 8 }}
{{- end }}
{{- end }}
