# Shardline in three zones, with a StatefulSet for each. docs/operating/deploying.md has the steps.
# Change the image, the zones' names, the resources and the disks' size.
apiVersion: v1
kind: List
items:
  # Gives each pod its name. Nodes must find each other before they are ready.
  - apiVersion: v1
    kind: Service
    metadata: {name: nodes, namespace: shardline}
    spec:
      clusterIP: None
      publishNotReadyAddresses: true
      selector: {app: shardline}
      ports:
        - {name: peer, port: 7433}
        - {name: echo, port: 7433, protocol: UDP}
        - {name: http, port: 9433}

  # For clients.
  - apiVersion: v1
    kind: Service
    metadata: {name: sql, namespace: shardline}
    spec:
      selector: {app: shardline}
      ports:
        - {name: sql, port: 5433}

  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: shardline, namespace: shardline}
    spec:
      maxUnavailable: 1
      selector: {matchLabels: {app: shardline}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: shardline-a, namespace: shardline}
    spec:
      <<: &set
        serviceName: nodes
        replicas: 1
        # After a power cut no node is ready until the others have started.
        podManagementPolicy: Parallel
        # Kubernetes would update all three sets at once.
        updateStrategy: {type: OnDelete}
        volumeClaimTemplates:
          - metadata: {name: data}
            spec:
              accessModes: [ReadWriteOnce]
              resources: {requests: {storage: 100Gi}}
      selector: {matchLabels: {app: shardline, zone: a}}
      template:
        metadata: {labels: {app: shardline, zone: a}}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: zone-a}
          <<: &pod
            affinity:
              podAntiAffinity:
                requiredDuringSchedulingIgnoredDuringExecution:
                  - labelSelector: {matchLabels: {app: shardline}}
                    topologyKey: kubernetes.io/hostname
            automountServiceAccountToken: false
            securityContext:
              runAsNonRoot: true
              fsGroup: 5433
              fsGroupChangePolicy: OnRootMismatch
              seccompProfile: {type: RuntimeDefault}
            # After this long the node is killed, which is safe but is a failover.
            terminationGracePeriodSeconds: 600
            volumes:
              - name: certs
                secret: {secretName: shardline-certs, defaultMode: 288}
              - name: tmp
                emptyDir: {}
            containers:
              - name: node
                image: shardline:0.7.0
                args:
                  - node
                  - --dir=/var/lib/shardline/node
                  - --listen=0.0.0.0
                  - --name=$(POD)
                  - --advertise=$(POD).nodes.shardline.svc
                  - --zone=$(ZONE)
                  - --join=shardline-a-0.nodes.shardline.svc:7433,shardline-b-0.nodes.shardline.svc:7433,shardline-c-0.nodes.shardline.svc:7433
                  - --log-format=json
                env:
                  - {name: SHARDLINE_CERTS, value: /etc/shardline/certs}
                  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
                  - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
                ports:
                  - {name: sql, containerPort: 5433}
                  - {name: peer, containerPort: 7433}
                  - {name: echo, containerPort: 7433, protocol: UDP}
                  - {name: http, containerPort: 9433}
                # The node sizes itself by these limits.
                resources:
                  limits: {cpu: 4, memory: 16Gi}
                securityContext:
                  allowPrivilegeEscalation: false
                  readOnlyRootFilesystem: true
                  capabilities: {drop: [ALL]}
                volumeMounts:
                  - {name: data, mountPath: /var/lib/shardline}
                  - {name: certs, mountPath: /etc/shardline/certs, readOnly: true}
                  - {name: tmp, mountPath: /tmp}
                readinessProbe:
                  httpGet: {scheme: HTTPS, port: http, path: /readyz}
                  periodSeconds: 2
                  timeoutSeconds: 6
                  failureThreshold: 2
                # It passes while the node replays its log, so no startup probe is needed.
                livenessProbe:
                  httpGet: {scheme: HTTPS, port: http, path: /healthz}
                  periodSeconds: 10
                  timeoutSeconds: 6
                  failureThreshold: 6
                # A planned restart. It is refused until the cluster is whole, as after the last pod's.
                lifecycle:
                  preStop:
                    exec:
                      command:
                        - sh
                        - -c
                        - until shardline cluster restart --address localhost:9433 --node "$POD" --prepare --notice 6; do sleep 2; done

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: shardline-b, namespace: shardline}
    spec:
      <<: *set
      selector: {matchLabels: {app: shardline, zone: b}}
      template:
        metadata: {labels: {app: shardline, zone: b}}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: zone-b}
          <<: *pod

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: shardline-c, namespace: shardline}
    spec:
      <<: *set
      selector: {matchLabels: {app: shardline, zone: c}}
      template:
        metadata: {labels: {app: shardline, zone: c}}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: zone-c}
          <<: *pod
