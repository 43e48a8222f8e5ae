apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: quorate}
description: Workers lose their locks without Quorate, so its pods are scheduled before them and evicted after them.
# The highest value below Kubernetes' own classes.
value: 1000000000
