#!/usr/bin/env bash
# One worker on one node, for the coordinator at HEADRACE_ADDRESS. It drains before the time limit,
# and ends the allocation after five minutes without work. Arguments, and the words of
# HEADRACE_WORKER_OPTIONS, go to `headrace worker`.
#
#   sbatch --cpus-per-task 8 --mem 16G --gpus-per-node 1 deploy/slurm/worker.sbatch
#
#SBATCH --job-name=headrace-worker
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --signal=B:TERM@60
set -euo pipefail

options=(--drain-timeout=50 --idle-timeout=300)
cpu_count=${SLURM_CPUS_PER_TASK:-$SLURM_CPUS_ON_NODE}
options+=("--cpus=$cpu_count")
# It is 0 for a whole node, of which the worker takes its default share.
memory_mib=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * cpu_count))}
if ((memory_mib)); then
    options+=("--memory=$((memory_mib * 9 / 10))MiB")
fi
if ((${SLURM_GPUS_ON_NODE:-0})); then
    options+=("--resource=gpu=$SLURM_GPUS_ON_NODE")
fi
read -ra extra_options <<<"${HEADRACE_WORKER_OPTIONS:-}"
exec headrace worker "${options[@]}" "${extra_options[@]}" "$@"
