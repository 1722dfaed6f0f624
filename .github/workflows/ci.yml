name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  checks:
    runs-on: ubuntu-24.04
    # The bug scripts reserve two cores each, so a runner with four takes far longer than a large machine.
    timeout-minutes: 300
    container:
      image: rust:1.95-bookworm
      # The tests run as root, and create namespaces, mounts and firewall rules. Caches live in /dev/shm.
      options: --privileged --init --shm-size=8g
    steps:
      - uses: actions/checkout@v5
      - uses: actions/setup-node@v5
        with:
          node-version: 20
      - uses: mamba-org/setup-micromamba@v2
        with:
          micromamba-binary-path: /usr/local/bin/micromamba
          init-shell: none
      - run: rustup component add clippy rustfmt
      # The image has python3 without pip, so .ci/install would not add it.
      - run: apt-get update -qq && apt-get install -y -qq python3-pip
      - run: .ci/run
