{{/*
The `replicas` of a Deployment. `.live` is the existing one, and is empty in `helm template`.

The live count stays unless `.configuredCount` has changed. Kubernetes resets a removed `replicas` to 1, and a server-side
apply of another count than kubectl's or an autoscaler's fails after Helm has upgraded the other roles.
*/}}
{{- define "dunlin.chooseReplicaCount" }}
{{- if not .live }}
  {{- if not .isAutoscaled }}{{ .configuredCount }}{{ end }}
{{- else }}
  {{- $isScaledExternally := false }}
  {{- $isAppliedOnServer := false }}
  {{- range .live.metadata.managedFields }}
    {{- $isScaledExternally = or $isScaledExternally (eq (get . "subresource") "scale") }}
    {{- $isAppliedOnServer = or $isAppliedOnServer (eq .operation "Apply") }}
  {{- end }}
  {{- /* The chart of 0.4.0 wrote no annotation. */}}
  {{- $assumedCount := ternary .configuredCount .live.spec.replicas $isScaledExternally }}
  {{- $previousCount := dig "metadata" "annotations" "dunlin/configured-replicas" $assumedCount .live }}
  {{- if or .isAutoscaled (eq .configuredCount (int $previousCount) (int .live.spec.replicas)) }}
    {{- .live.spec.replicas }}
  {{- else if and $isScaledExternally $isAppliedOnServer }}
    {{- fail (printf "kubectl or an autoscaler manages this count, so first run: kubectl scale --namespace %s deployment/%s --replicas=%d" .live.metadata.namespace .live.metadata.name .configuredCount) }}
  {{- else }}
    {{- .configuredCount }}
  {{- end }}
{{- end }}
{{- end }}
