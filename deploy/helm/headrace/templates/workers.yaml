{{- range $name, $pool := include "headrace.pools" . | fromYaml }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "headrace.labels" $ | nindent 4 }}
spec:
  {{- if not $.Values.autoscaling.enabled }}
  replicas: {{ $pool.maxReplicas }}
  {{- end }}
  selector:
    matchLabels: {{- include "headrace.labels" $ | nindent 6 }}
      app.kubernetes.io/component: worker-{{ $name }}
  template:
    metadata:
      labels: {{- include "headrace.labels" $ | nindent 8 }}
        app.kubernetes.io/component: worker-{{ $name }}
    spec:
      {{- with $pool.pod }}
      {{- toYaml . | nindent 6 }}
      {{- end }}
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add $pool.drainTimeoutSeconds 15 }}
      containers:
        - name: worker
          image: {{ $.Values.image | quote }}
          command:
            - headrace
            - worker
            - --memory={{ $pool.memory }}
            - --cpus={{ $pool.cpus }}
            - --split={{ $pool.split }}
            - --scratch=/scratch
            - --scratch-limit={{ $pool.scratchLimit }}
            - --drain-timeout={{ $pool.drainTimeoutSeconds }}
            {{- range $resource, $count := $pool.offers }}
            - --resource={{ $resource }}={{ $count }}
            {{- end }}
            {{- range $pool.arguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: HEADRACE_ADDRESS, value: {{ include "headrace.addresses" $ | quote }}}
          envFrom:
            - secretRef: {name: {{ $.Values.secretName | quote }}}
          resources: {{- toYaml $pool.resources | nindent 12 }}
          volumeMounts:
            - {name: scratch, mountPath: /scratch}
      volumes:
        - {name: scratch, emptyDir: {}}
{{- if $.Values.autoscaling.enabled }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "headrace.labels" $ | nindent 4 }}
spec:
  scaleTargetRef: {name: {{ $.Release.Name }}-{{ $name }}}
  minReplicaCount: {{ $pool.minReplicas }}
  maxReplicaCount: {{ $pool.maxReplicas }}
  pollingInterval: 15
  # A takeover of the coordinator can lower the count for a few seconds.
  cooldownPeriod: 60
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown: {stabilizationWindowSeconds: 60}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ $.Values.autoscaling.prometheusUrl | quote }}
        query: {{ include "headrace.query" (dict "root" $ "name" $name) | quote }}
        # The replica count is the query's value divided by this.
        threshold: {{ quote $pool.split }}
        ignoreNullValues: "false"
{{- end }}
{{- end }}
