# Required. An image built from deploy/Dockerfile, with its tag.
image: ""
# Required, such as s3://bucket/prefix.
store: ""
# Required. An existing Secret with the key DUNLIN_CLUSTER_SECRET. All of its keys become environment
# variables, so it may also hold AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
secretName: ""
# An existing Secret of type kubernetes.io/tls, such as one from cert-manager. The API is then served over HTTPS,
# and a renewed certificate needs no restart. Required unless allowPlainHttp is set.
tlsSecretName: ""
# Serves the API without TLS, for use behind a proxy or a mesh that encrypts. Traffic between nodes always has TLS.
allowPlainHttp: false
# An existing service account, such as one with a role for the bucket.
serviceAccountName: default
# Variables for every node, such as AWS_REGION or any DUNLIN_* option.
env: {}
# Existing Secrets for the image's registry, such as [{name: registry}].
imagePullSecrets: []
# Further labels for every pod.
podLabels: {}
# Each role's pods are spread over these labels of the machines. Remove one that the machines lack, or nothing is spread.
topologyKeys: [topology.kubernetes.io/zone, kubernetes.io/hostname]
# Stops every node, for a backup or a change of the protocol or the secret. Their replacements stay unscheduled.
stopped: false

autoscaling:
  # The URL of a Prometheus that scrapes the coordinators. If set, KEDA scales indexers and searchers between
  # `replicas` and `maxReplicas`.
  prometheusUrl: ""
# Creates a PodMonitor for the Prometheus Operator. Without it, pods are found by their prometheus.io annotations.
podMonitor: false
# kube-prometheus-stack selects only a PodMonitor whose `release` label is the name of its own Helm release.
podMonitorLabels: {release: kube-prometheus-stack}
# How long a deleted pod keeps serving, until load balancers have stopped sending to it. An AWS Application Load
# Balancer needs 25 s or more, and a Network Load Balancer with IP targets about 120 s.
deregistrationSeconds: 30

# Utilization is measured against the cores that a node may use, so keep each CPU limit equal to its request.
# The default disk caches fit a machine with a 20 GiB disk. An indexer's should hold its last hour of segments.
# An upgrade keeps a role's live count, unless `replicas` has changed and the role is not autoscaled.
roles:
  coordinator:
    replicas: 2
    cpu: 1
    memory: 1Gi
    diskCacheMb: 0
    nodeSelector: {}
    tolerations: []
  indexer:
    replicas: 2
    maxReplicas: 16
    cpu: 2
    memory: 4Gi
    diskCacheMb: 8192
    nodeSelector: {}
    tolerations: []
  searcher:
    replicas: 2
    maxReplicas: 64
    cpu: 2
    memory: 4Gi
    diskCacheMb: 8192
    nodeSelector: {}
    tolerations: []
