image:
  repository: registry.example/tessera
storage:
  className: local-ssd
sets:
  a: {zone: eu-west-1a, nodes: 1}
  b: {zone: eu-west-1b, nodes: 1}
  c: {zone: eu-west-1c, nodes: 1}
