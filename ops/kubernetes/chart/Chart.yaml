apiVersion: v2
name: hearsay
description: Hearsay's witnesses, and an agent on every node
version: 0.5.0
appVersion: 0.5.0
