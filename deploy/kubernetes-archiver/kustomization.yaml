resources: [archiver.yaml]
images:
  # Name the image that you built from deploy/Dockerfile.
  - {name: quorate, newName: registry.example.com/quorate, newTag: v1.0.0}
