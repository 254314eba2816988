# docs/kubernetes.md has a worked example.

# The region's name in the policy.
region: ""
# Built from deploy/Containerfile.
image: ""
# The text of the first policy. Only a new fleet needs it: --set-file policy=policy.toml
policy: ""
clusterDomain: cluster.local

# Secrets with the keys tls.crt, tls.key and ca.crt, as cert-manager writes them.
secrets:
  store: tariff-store
  store-client: tariff-store-client
  coordinator: tariff-coordinator
  router: tariff-router
  host: tariff-host

# Every role, and every class of host, also takes:
#   image      in place of the one above
#   args       more flags
#   resources  those of its container
#   mounts     more volumeMounts
#   volumes    more volumes
#   pod        more fields of the pod's spec, such as nodeSelector, tolerations or imagePullSecrets
store:
  # 0 if the store is elsewhere.
  replicas: 3
  # HOST:PORT of the members that are not in this release.
  otherMembers: []
  # If set, otherMembers are an etcd of your own, and the fleet's keys start with this.
  prefix: ""
  # Lets members make an empty store. Set it only for a fleet's first installation.
  new: false
  size: 4Gi
  storageClass: ""
  resources: {requests: {cpu: 500m, memory: 512Mi}}
coordinator:
  # A change needs a majority of the whole fleet's, so two regions need one more at a third site.
  replicas: 3
  # HOST:PORT of each coordinator of the other regions, and of that site.
  otherRegions: []
  # Of each one's volume. The class is the store's if it is empty.
  size: 1Gi
  storageClass: ""
  resources: {requests: {cpu: 1, memory: 512Mi}}
matcher:
  replicas: 2
  resources: {requests: {cpu: 1, memory: 512Mi}}
gateway:
  replicas: 2
  resources: {requests: {cpu: 1, memory: 2Gi}}

# One Deployment for each class in the policy. For example:
#   gen2:
#     replicas: 8
#     lanes: 4
#     args: [--ranker, "127.0.0.1:7500"]
#     sidecars: [{name: ranker, image: my-ranker}]
#     autoscaling: {minReplicas: 8, maxReplicas: 40, laneCostPerHour: 200000}
hosts: {}
