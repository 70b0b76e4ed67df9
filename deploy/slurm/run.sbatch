#!/usr/bin/env bash
# Runs one pipeline in one allocation, with a worker on each node. Before the time limit, the
# workers drain and Slurm queues the job again, which then resumes, unless no input has finished.
# Arguments go to `headrace run`.
# The current directory must be shared by all nodes, and hold this script and worker.sbatch.
#
#   sbatch --nodes 8 --cpus-per-task 8 --mem 16G --time 240 run.sbatch pipeline.py
#
#SBATCH --job-name=headrace
#SBATCH --ntasks-per-node=1
#SBATCH --signal=B:USR1@60
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

# The id stays the same when the job is queued again.
directory=$PWD/headrace-$SLURM_JOB_ID
[[ -d $directory ]] || mkdir --mode=700 "$directory"
[[ -s $directory/token ]] || python3 -c 'import secrets; print(secrets.token_hex(32))' >"$directory/token"
port=$((20000 + SLURM_JOB_ID % 10000))
HEADRACE_TOKEN=$(<"$directory/token")
HEADRACE_ADDRESS=$(hostname):$port
export HEADRACE_TOKEN HEADRACE_ADDRESS

# The coordinator must outlive the workers, to commit what they finish while they drain.
drain_workers() {
    trap '' USR1
    scancel --signal=TERM "$SLURM_JOB_ID" || true # This reaches the workers, but not this script.
    wait "$workers_pid" || true
}

stop_cluster() {
    drain_workers
    jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
    wait
}

requeue_job() {
    drain_workers
    local count previous_count=0
    count=$(python3 -c 'import sys, headrace
status = headrace.Client().get_job(sys.argv[1]).get_status()
print(status.committed_count + status.error_count)' "$(<"$directory/job-id")")
    [[ ! -s $directory/outcome-count ]] || previous_count=$(<"$directory/outcome-count")
    if ((count == previous_count)); then
        echo "No input has finished in this allocation, so the job is not queued again." >&2
        exit 1
    fi
    echo "$count" >"$directory/outcome-count"
    trap - EXIT
    stop_cluster
    scontrol requeue "$SLURM_JOB_ID"
    exit 0
}

headrace coordinator --listen="0.0.0.0:$port" --state="$directory/state" &
srun --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" bash worker.sbatch --idle-timeout=inf &
workers_pid=$!
trap stop_cluster EXIT
trap requeue_job USR1

if [[ ! -s $directory/job-id ]]; then
    headrace run --detach "$@" | tail --lines=1 >"$directory/job-id"
fi
python3 -c 'import headrace; headrace.Client().get_cluster_status()' # It waits for the coordinator.
# A signal interrupts `wait`, but not a command in the foreground.
headrace logs --follow "$(<"$directory/job-id")" &
wait $!
