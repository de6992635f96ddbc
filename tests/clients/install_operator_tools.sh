#!/usr/bin/env bash
# Installs Chromium, ShellCheck and the tools that inject faults, and unpacks promtool under target/prometheus. Needs Debian, as root.
# It also needs micromamba, to install Helm, a Kubernetes control plane, MinIO and SeaweedFS under target/conda,
# and OpenSearch under target/opensearch.
# The prometheus package is only unpacked, since installing it would start a service.
set -euo pipefail
cd "$(dirname "$0")/../.."
micromamba create --quiet --yes --prefix "$PWD/target/conda" --channel conda-forge \
    etcd kubernetes-client kubernetes-helm kubernetes-server minio-server seaweedfs
micromamba create --quiet --yes --prefix "$PWD/target/opensearch" --channel conda-forge opensearch=3.5.0
mkdir -p target/prometheus
cd target/prometheus

apt-get update --quiet=2
DEBIAN_FRONTEND=noninteractive apt-get install --quiet=2 --yes --no-install-recommends --no-upgrade \
    --option DPkg::Lock::Timeout=120 chromium fonts-dejavu-core iproute2 libfaketime nftables qemu-user shellcheck
rm -f ./*.deb
apt-get download --quiet=2 prometheus
dpkg --extract prometheus_*.deb .
