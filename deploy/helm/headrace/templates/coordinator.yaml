apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "headrace.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "headrace.labels" . | nindent 4 }}
    app.kubernetes.io/component: coordinator
  ports:
    - {name: cluster, port: 7400}
    - {name: dashboard, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "headrace.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "headrace.labels" . | nindent 6 }}
      app.kubernetes.io/component: coordinator
  template:
    metadata:
      labels: {{- include "headrace.labels" . | nindent 8 }}
        app.kubernetes.io/component: coordinator
    spec:
      {{- with .Values.coordinator.pod }}
      {{- toYaml . | nindent 6 }}
      {{- end }}
      # Kubernetes would otherwise define variables such as HEADRACE_PORT.
      enableServiceLinks: false
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "headrace.labels" . | nindent 14 }}
              app.kubernetes.io/component: coordinator
      containers:
        - name: coordinator
          image: {{ required "set image to an image from deploy/Dockerfile" .Values.image | quote }}
          command:
            - headrace
            - coordinator
            - --standby
            - --listen=0.0.0.0:7400
            - --dashboard=0.0.0.0:7401
            - {{ required "set state to an s3://, gs:// or az:// prefix" .Values.state | printf "--state=%s" | quote }}
          env:
            - {name: HEADRACE_ADDRESS, value: {{ include "headrace.addresses" . | quote }}}
          envFrom:
            - secretRef: {name: {{ .Values.secretName | quote }}}
          ports:
            - {name: cluster, containerPort: 7400}
            - {name: dashboard, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /healthz, port: dashboard}
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: dashboard}
            timeoutSeconds: 10
            failureThreshold: 6
          resources: {{- toYaml .Values.coordinator.resources | nindent 12 }}
{{- if .Values.podMonitor.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "headrace.labels" . | nindent 4 }}
    {{- with .Values.podMonitor.labels }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
spec:
  selector:
    matchLabels: {{- include "headrace.labels" . | nindent 6 }}
      app.kubernetes.io/component: coordinator
  podMetricsEndpoints:
    - port: dashboard
      interval: 15s
      authorization:
        credentials: {name: {{ .Values.secretName | quote }}, key: HEADRACE_DASHBOARD_KEY}
{{- end }}
