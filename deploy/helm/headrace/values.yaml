# Required. An image from deploy/Dockerfile, with the libraries of your stages.
image: ""
# Required. An s3://, gs:// or az:// prefix for the jobs and their history.
state: ""
# An existing Secret whose entries become variables of all processes: HEADRACE_TOKEN, any
# credentials of the stores, and for the PodMonitor HEADRACE_DASHBOARD_KEY (`headrace dashboard-key`).
secretName: headrace

coordinator:
  # All but one stand by.
  replicas: 2
  resources:
    requests: {cpu: 2, memory: 2G}
  # Further fields of the pod's spec, such as serviceAccountName or nodeSelector.
  pod: {}

# Each entry is a Deployment, and overrides `poolDefaults`. At most one may offer no resource.
# Set `cpu: null` to run all stages on the pools that offer one.
pools:
  cpu: {}
  # gpu:
  #   offers: {gpu: 1}
  #   resources: {limits: {nvidia.com/gpu: 1}}

poolDefaults:
  # The values of `worker --resource`.
  offers: {}
  # The budget. Keep it about 1 GB below the container's limit.
  memory: 11GB
  cpus: 3
  # The supervisors in each pod, for wide machines. The autoscaler's rule accounts for them.
  split: 1
  scratchLimit: 18GB
  drainTimeoutSeconds: 25
  # Without autoscaling, the pool has `maxReplicas` workers.
  minReplicas: 0
  maxReplicas: 10
  resources:
    requests: {cpu: 3, memory: 12G, ephemeral-storage: 20G}
    limits: {memory: 12G}
  # Further options of `headrace worker`, and fields of the pod's spec.
  arguments: []
  pod: {}

autoscaling:
  # It needs KEDA and a Prometheus that scrapes the coordinators.
  enabled: true
  prometheusUrl: http://prometheus-operated.monitoring:9090
  # The label matchers of this cluster's metrics. The default is that of the PodMonitor.
  selector: ""

podMonitor:
  # It needs the Prometheus Operator.
  enabled: true
  labels: {}
