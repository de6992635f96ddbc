{{- if .Values.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.podMonitorLabels }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: dunlin, app.kubernetes.io/instance: {{ quote .Release.Name }}}
  podMetricsEndpoints:
    - {port: http, interval: 10s}
{{- end }}
