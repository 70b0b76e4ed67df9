{{- define "headrace.labels" -}}
app.kubernetes.io/name: headrace
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- /* Each coordinator has a name of its own, so that a worker can leave one that hangs. */ -}}
{{- define "headrace.addresses" -}}
{{- $addresses := list }}
{{- range until (int .Values.coordinator.replicas) }}
{{- $addresses = append $addresses (printf "%s-%d.%s.%s.svc:7400" $.Release.Name . $.Release.Name $.Release.Namespace) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{- /* The pools with their defaults, by name, as YAML. */ -}}
{{- define "headrace.pools" -}}
{{- $pools := dict }}
{{- range $name, $pool := .Values.pools }}
{{- if not (kindIs "invalid" $pool) }}
{{- $_ := set $pools $name (mergeOverwrite (deepCopy $.Values.poolDefaults) $pool) }}
{{- end }}
{{- end }}
{{- toYaml $pools }}
{{- end }}

{{- /*
The largest count of `.resources`. It is 0 for a resource that no job has named, and empty while no
coordinator is active, so that KEDA then keeps the current workers.
*/ -}}
{{- define "headrace.desiredCount" -}}
{{- $release := .root.Release }}
{{- $selector := .root.Values.autoscaling.selector | default (printf "job=\"%s/%s\"" $release.Namespace $release.Name) -}}
(max(headrace_desired_workers{ {{- $selector }},resource=~"{{ .resources | sortAlpha | join "|" }}"}) or 0 * max(headrace_coordinator_active{ {{- $selector -}} } == 1))
{{- end }}

{{- /*
The replicas of the pool `.name`. Every worker also runs the stages that name no resource, so the
pool that offers none adds what the others lack. Without such a pool, the others follow "cpu" too.
*/ -}}
{{- define "headrace.query" -}}
{{- $pools := include "headrace.pools" .root | fromYaml }}
{{- $cpuPools := list }}
{{- $otherCounts := "" }}
{{- range $name, $pool := $pools }}
{{- if $pool.offers }}
{{- $count := include "headrace.desiredCount" (dict "root" $.root "resources" (keys $pool.offers)) }}
{{- $otherCounts = printf "%s - clamp(%s, %d, %d)" $otherCounts $count (int $pool.minReplicas) (int $pool.maxReplicas) }}
{{- else }}
{{- $cpuPools = append $cpuPools $name }}
{{- end }}
{{- end }}
{{- if gt (len $cpuPools) 1 }}
{{- fail (printf "the pools %s offer no resource, but only one can follow the count for cpu" (join " and " $cpuPools)) }}
{{- end }}
{{- $resources := keys (get $pools .name).offers }}
{{- if not $resources -}}
clamp_min({{ include "headrace.desiredCount" (dict "root" .root "resources" (list "cpu")) }}{{ $otherCounts }}, 0)
{{- else }}
{{- include "headrace.desiredCount" (dict "root" .root "resources" (ternary $resources (append $resources "cpu") (gt (len $cpuPools) 0))) }}
{{- end }}
{{- end }}
