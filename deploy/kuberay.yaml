# Runs one script on 512 workers, under the KubeRay operator. See docs/deployment.md.
# UNTESTED: it passes schema checks, but has never been applied to a cluster.
apiVersion: ray.io/v1
kind: RayJob
metadata:
  name: skerry
spec:
  # CHANGE: the script, the mesh and the bucket.
  entrypoint: skerry run /app/job.py --mesh 16x32 --cluster auto --store s3://bucket/lab --recover
  shutdownAfterJobFinishes: true
  ttlSecondsAfterFinished: 600 # time to read the logs
  submissionMode: HTTPMode # the operator submits it, so there is no other pod to let in
  rayClusterSpec:
    rayVersion: "2.61.0" # CHANGE: the image's
    authOptions:
      mode: token # the operator makes one, and gives it to every pod
    headGroupSpec:
      rayStartParams:
        num-cpus: "0" # the script runs here, and no worker
      template:
        metadata:
          labels: &labels
            app: skerry
        spec:
          containers:
            - name: head
              # CHANGE: an image with your script, bash, wget, "skerry[ray,s3]" and "ray[default]".
              image: &image registry.example.org/skerry:0.1.0
              envFrom: &credentials
                - secretRef:
                    name: skerry-s3 # CHANGE: a Secret with the AWS_* variables
              resources:
                limits: {cpu: "4", memory: 16Gi}
    workerGroupSpecs:
      - groupName: workers
        # CHANGE: replicas times cpu must be at least the mesh's size.
        replicas: 16
        minReplicas: 16
        maxReplicas: 16
        rayStartParams:
          object-store-memory: "100000000" # Skerry does not use Ray's
        template:
          metadata:
            labels: *labels
          spec:
            containers:
              - name: worker
                image: *image
                envFrom: *credentials
                resources:
                  limits: {cpu: "32", memory: 128Gi}
---
# Ray's token travels in the clear, and other pods have no business here.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: skerry
spec:
  podSelector:
    matchLabels: {app: skerry}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {app: skerry}
        - namespaceSelector:
            matchLabels:
              kubernetes.io/metadata.name: kuberay-system # CHANGE: the operator's namespace
          podSelector:
            matchLabels: {app.kubernetes.io/component: kuberay-operator}
