# Three nodes. Set the image and the storage below, and make the certificates (see docs/security.md):
#   tideline certs pki '*.tideline-nodes.NAMESPACE.svc,tideline,tideline.NAMESPACE,tideline.NAMESPACE.svc,tideline.NAMESPACE.svc.cluster.local'
#   kubectl create secret generic -n NAMESPACE tideline-certs --from-file pki/tideline-nodes.NAMESPACE.svc
#   kubectl apply -n NAMESPACE -f deploy/kubernetes.yaml
# Then found the cluster, once. Never make this an init container: after the loss of the disks, that would found a second cluster.
#   kubectl exec -n NAMESPACE tideline-0 -- tideline init --addr tideline-0.tideline-nodes.NAMESPACE.svc:7400 --timeout 5m
#
# Each node takes its zone from a label that Kubernetes copies from its machine, from version 1.35 on.
# Check that `tideline status` shows the zones. To grow, raise replicas and leave TIDELINE_JOIN as it is.
# To shrink, follow "Adding and retiring nodes" in docs/runbooks.md.
apiVersion: v1
kind: Service
metadata:
  name: tideline-nodes
spec:
  clusterIP: None
  # Nodes must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tideline}
  ports: [{name: tideline, port: 7400}]
---
# What clients dial. The Go client then goes straight to the nodes, by their own names.
apiVersion: v1
kind: Service
metadata:
  name: tideline
spec:
  # A pod is unready while it copies history, and after a drain that can be all of them. They serve
  # correctly meanwhile. Point the health check of any load balancer or ingress at /servingz.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tideline}
  ports: [{name: tideline, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tideline
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tideline}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tideline
spec:
  serviceName: tideline-nodes
  replicas: 3
  # A cluster is founded, or comes back from a full stop, only when its nodes have met.
  podManagementPolicy: Parallel
  # Time for a restarted node to rejoin its shards before the next one stops.
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: tideline}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tideline}
      # Prometheus also needs ca.crt and an admin's token.
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7400", prometheus.io/scheme: https}
    spec:
      # Or Kubernetes would set TIDELINE_PORT and others, which read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tideline}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tideline}
      containers:
        - name: tideline
          image: tideline
          args: [serve]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # One StatefulSet for each zone would need no label, but those would roll all at once.
            - name: TIDELINE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: NODES, value: "tideline-nodes.$(NAMESPACE).svc:7400"}
            - {name: TIDELINE_ADVERTISE, value: "$(POD).$(NODES)"}
            - {name: TIDELINE_JOIN, value: "tideline-0.$(NODES),tideline-1.$(NODES),tideline-2.$(NODES)"}
            - {name: TIDELINE_LISTEN, value: ":7400"}
            - {name: TIDELINE_DATA, value: /var/lib/tideline/data}
            - {name: TIDELINE_CERTS, value: /etc/tideline/certs}
            - {name: TIDELINE_LOG_FORMAT, value: json}
          ports: [{name: tideline, containerPort: 7400}]
          startupProbe:
            httpGet: {path: /healthz, port: tideline, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: tideline, scheme: HTTPS}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            # A rolling update and an eviction wait for this, which fails while the node lacks history.
            httpGet: {path: "/readyz?serving", port: tideline, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          resources:
            # No limit on CPU: to its peers, a throttled node looks paused.
            # Read docs/sizing.md before you add a limit on memory.
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tideline}
            - {name: certs, mountPath: /etc/tideline/certs, readOnly: true}
      volumes:
        - name: certs
          secret: {secretName: tideline-certs, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          # Size this for the whole retention (docs/sizing.md). A full disk refuses events, and deletes none.
          requests: {storage: 100Gi}
