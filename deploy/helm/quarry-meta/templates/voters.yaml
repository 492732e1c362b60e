{{- $labels := include "quarry.selector" (list . "voter") -}}
{{- $files := list "node.json" "ca.pem" "certificate.pem" "revoked.txt" "access-keys.secret" "adopted-keys.secret" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-voters
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A voter becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  {{- include "quarry.servicePorts" . | nindent 2 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-voters
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-voter
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-voters
  replicas: {{ .Values.voters.count }}
  ordinals: {start: 1}
  # After a full stop, no voter is ready until all have started.
  podManagementPolicy: Parallel
  # A rolling update would replace a pod while others are down, and leave no majority to verify it.
  # Pods are replaced by eviction instead, which the disruption budget holds back.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 5
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "quarry.pod" (list . .Values.voters) | nindent 6 }}
      {{- include "quarry.zones" (list . "voter" "DoNotSchedule") | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      # One template cannot name a different Secret for each pod. So only this container, which has
      # ended before the voter starts, sees the keys. It copies the pod's own, which never changes,
      # and links to the other files, which Kubernetes keeps current.
      initContainers:
        - name: own-key
          {{- include "quarry.container" (list . .Values.voters) | nindent 10 }}
            - name: ORDINAL
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          command: [bash, -euc]
          args:
            - |
              install -m 0440 "/etc/quarry-meta/keys/voter-$ORDINAL/key.pem" /etc/quarry-meta/own
              for file in {{ join " " $files }}; do
                ln -sf "../voter-$ORDINAL/$file" /etc/quarry-meta/own
              done
          volumeMounts:
            - {name: own, mountPath: /etc/quarry-meta/own}
            {{- range $i := until (int .Values.voters.count) }}
            - {name: key-{{ add1 $i }}, mountPath: /etc/quarry-meta/keys/voter-{{ add1 $i }}, readOnly: true}
            {{- end }}
      containers:
        - name: voter
          {{- include "quarry.container" (list . .Values.voters) | nindent 10 }}
          args:
            - node
            - --config=/etc/quarry-meta/own/node.json
            - --watermark-dir=/var/lib/quarry-meta-watermark
          {{- include "quarry.node" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quarry-meta}
            - {name: watermark, mountPath: /var/lib/quarry-meta-watermark}
            - {name: own, mountPath: /etc/quarry-meta/own, readOnly: true}
            {{- range $i := until (int .Values.voters.count) }}
            - {name: voter-{{ add1 $i }}, mountPath: /etc/quarry-meta/voter-{{ add1 $i }}, readOnly: true}
            {{- end }}
      volumes:
        - {name: own, emptyDir: {medium: Memory}}
        {{- range $i := until (int .Values.voters.count) }}
        - name: voter-{{ add1 $i }}
          secret:
            secretName: {{ $.Release.Name }}-voter-{{ add1 $i }}
            defaultMode: 0440
            # An older folder may have no adopted keys.
            optional: true
            items:
              {{- range $files }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
        - name: key-{{ add1 $i }}
          secret:
            secretName: {{ $.Release.Name }}-voter-{{ add1 $i }}
            defaultMode: 0440
            items: [{key: key.pem, path: key.pem}]
        {{- end }}
  volumeClaimTemplates:
    {{- include "quarry.claim" (list "data" .Values.voters.storage) | nindent 4 }}
    {{- include "quarry.claim" (list "watermark" .Values.voters.watermarkStorage) | nindent 4 }}
