{{- if not (or .Values.tlsSecretName .Values.allowPlainHttp) }}
{{- fail "set tlsSecretName, or allowPlainHttp=true if a proxy or a mesh encrypts" }}
{{- end }}
{{- if and .Values.stopped (semverCompare "<1.27.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "stopped=true needs the scheduling gates of Kubernetes 1.27" }}
{{- end }}
{{- range $role, $settings := .Values.roles }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := dict "app.kubernetes.io/name" "dunlin" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" $role | toJson }}
{{- $isAutoscaled := and $.Values.autoscaling.prometheusUrl (ne $role "coordinator") }}
{{- $hasCertificate := and $.Values.tlsSecretName (ne $role "coordinator") }}
{{- if and $isAutoscaled (gt (int $settings.replicas) (int $settings.maxReplicas)) }}
{{- fail (printf "roles.%s.replicas (%v) exceeds roles.%s.maxReplicas (%v)" $role $settings.replicas $role $settings.maxReplicas) }}
{{- end }}
{{- $live := lookup "apps/v1" "Deployment" $.Release.Namespace $name }}
{{- $isStarting := and (not $.Values.stopped) (dig "spec" "template" "spec" "schedulingGates" list $live | empty | not) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
  annotations:
    dunlin/configured-replicas: {{ quote $settings.replicas }}
spec:
  {{- with include "dunlin.chooseReplicaCount" (dict "live" $live "configuredCount" (int $settings.replicas) "isAutoscaled" $isAutoscaled) }}
  replicas: {{ . }}
  {{- end }}
  # Gives each new pod time to fill its cache before the next old one stops.
  minReadySeconds: 30
  {{- if $.Values.stopped }}
  # All pods stop at once.
  strategy: {type: Recreate}
  {{- else }}
  strategy:
    type: RollingUpdate
    # After a stop all pods start at once. That strategy lasts until the next upgrade, so it must be safe for a restart.
    rollingUpdate: {maxUnavailable: 0, maxSurge: {{ ternary "100%" "25%" $isStarting }}}
  {{- end }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ merge (fromJson $labels) ($.Values.podLabels | default dict) | toJson }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "9200"
        # Otherwise the cache volume keeps Cluster Autoscaler from removing the machine.
        cluster-autoscaler.kubernetes.io/safe-to-evict: "true"
        {{- with ternary $.Release.Revision (dig "spec" "template" "metadata" "annotations" "dunlin/start-revision" "" $live) $isStarting }}
        # Gives each start a ReplicaSet that is newer than the stopped one, since a rolling update shrinks the oldest first.
        dunlin/start-revision: {{ quote . }}
        {{- end }}
    spec:
      serviceAccountName: {{ $.Values.serviceAccountName | quote }}
      # Service links would define DUNLIN_* variables, which Dunlin reads as options.
      enableServiceLinks: false
      # The preStop hook, a drain of up to 30 s, and a margin.
      terminationGracePeriodSeconds: {{ add $.Values.deregistrationSeconds 40 }}
      nodeSelector: {{ toJson $settings.nodeSelector }}
      {{- with $settings.tolerations }}
      tolerations: {{ toJson . }}
      {{- end }}
      {{- with $.Values.imagePullSecrets }}
      imagePullSecrets: {{ toJson . }}
      {{- end }}
      {{- if $.Values.stopped }}
      # Unlike 0 replicas, no autoscaler undoes this, and it keeps the count for the restart.
      schedulingGates: [{name: dunlin/stopped}]
      # No such class exists, so no pod is created. A gated one would use up a ResourceQuota at the start.
      priorityClassName: dunlin-stopped
      {{- end }}
      topologySpreadConstraints:
        {{- range $.Values.topologyKeys | default (list "kubernetes.io/hostname") }}
        - maxSkew: 1
          topologyKey: {{ . }}
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
          # The pods that a rolling update replaces do not count.
          matchLabelKeys: [pod-template-hash]
        {{- end }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: dunlin
          image: {{ required "image is required" $.Values.image | quote }}
          args:
            - node
            - --role={{ $role }}
            - {{ printf "--store=%s" (required "store is required" $.Values.store) | quote }}
            - --listen=0.0.0.0:9200
            - --advertise=$(POD_IP)
            - --data-dir=/data
            - --disk-cache-mb={{ int $settings.diskCacheMb }}
            {{- if $hasCertificate }}
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            {{- end }}
            {{- if $.Values.allowPlainHttp }}
            - --allow-plain-http
            {{- end }}
          envFrom:
            - secretRef: {name: {{ required "secretName is required" $.Values.secretName | quote }}}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            {{- if not (hasKey $.Values.env "DUNLIN_ZONE") }}
            # Kubernetes copies this label from the pod's machine at scheduling. Without it, the variable is empty.
            - name: DUNLIN_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            {{- end }}
            {{- range $key, $value := $.Values.env }}
            - {name: {{ quote $key }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}}
            {{- end }}
          ports:
            - {name: http, containerPort: 9200}
            - {name: internal, containerPort: 9201}
          # Both probes use plain HTTP, which a node with a certificate allows for these two paths only.
          readinessProbe:
            httpGet: {path: /_ready, port: http}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 5
          # Not /_ready, which fails for as long as a starting node waits for the store.
          livenessProbe:
            httpGet: {path: /metrics, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Lets the removal from the Service reach every proxy before SIGTERM starts the drain.
            preStop:
              exec: {command: [sleep, {{ quote $.Values.deregistrationSeconds }}]}
          resources:
            requests: {cpu: {{ quote $settings.cpu }}, memory: {{ $settings.memory }}, ephemeral-storage: {{ add $settings.diskCacheMb 1024 }}Mi}
            limits: {cpu: {{ quote $settings.cpu }}, memory: {{ $settings.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cache, mountPath: /data}
            {{- if $hasCertificate }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: cache, emptyDir: {}}
        {{- if $hasCertificate }}
        - {name: tls, secret: {secretName: {{ quote $.Values.tlsSecretName }}}}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 25%
  selector:
    matchLabels: {{ $labels }}
{{- if ne $role "coordinator" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports:
    - {name: http, port: 9200, targetPort: http}
{{- end }}
{{- if $isAutoscaled }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  scaleTargetRef: {name: {{ $name }}}
  minReplicaCount: {{ $settings.replicas }}
  maxReplicaCount: {{ $settings.maxReplicas }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # The default policy at most doubles a tier in 15 s. The signal grows up to eightfold.
        scaleUp:
          policies: [{type: Percent, value: 700, periodSeconds: 15}]
        scaleDown:
          stabilizationWindowSeconds: 60
          policies: [{type: Percent, value: 25, periodSeconds: 45}]
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ quote $.Values.autoscaling.prometheusUrl }}
        # A standby reports 0. Without a leader the result is empty, which is an error and keeps the current size.
        query: max(dunlin_desired_{{ $role }}s{namespace="{{ $.Release.Namespace }}",pod=~"{{ $.Release.Name }}-coordinator-.*"} > 0)
        ignoreNullValues: "false"
        # One replica for each unit of the metric.
        threshold: "1"
{{- end }}
{{- end }}
