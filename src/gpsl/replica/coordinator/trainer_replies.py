"""Turns the trainer's replies into the leader's next requests and proposals, and ignores obsolete ones."""

from gpsl.ledger import commands
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.step.grouped_pipeline import GroupedPipeline
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.storage.blobs import BlobError


def handle_trainer_reply(leader: RunLeader, reply: trainer.TrainerReply) -> None:
    pipeline, initialization = leader.pipeline, leader.opener.initialization
    training_pass = (
        pipeline.training_pass if pipeline else initialization.training_pass if initialization else None
    )
    match reply:
        case trainer.WindowTrained() if pipeline and reply.training_pass == training_pass:
            pipeline.handle_window_trained(reply)
        case trainer.EarlyStateParts() if reply.parts and reply.training_pass == training_pass:
            leader.proposer.replicate_blobs(reply.parts)
        case trainer.WindowFinished() if pipeline and reply.training_pass == training_pass:
            if reply.schedule and reply.schedule.abandons_run:
                leader.proposer.propose(plan_successor(leader.run, reply.schedule.reason))
                return
            commit = pipeline.finish_window(reply, leader.run.list_planned_steps()[-1])
            leader.propose_commit(commit, reply, reply.step_s)
            pipeline.retain_weights(leader.run.weights_digests)  # No later window needs others.
        case trainer.StateSaved() if (
            isinstance(pipeline, GroupedPipeline) and reply.training_pass == training_pass
        ):
            pipeline.handle_state_saved(reply)
        case trainer.GradientOutOfRange() if pipeline and reply.training_pass == training_pass:
            leader.discard_speculation()
            if not leader.run.is_finished:
                leader.proposer.propose(commands.RescaleGradients(reply.exponents))
        case trainer.Initialized():
            leader.opener.handle_initialized(reply)
        case trainer.StateUnreadable():
            kept_checkpoints = (*leader.committed_run.checkpoints, leader.committed_run.latest_checkpoint)
            if leader.evaluation and leader.evaluation.checkpoint not in kept_checkpoints:
                leader.evaluation = None  # A command has released its state.
            if reply.request_id in (training_pass, leader.evaluation and leader.evaluation.evaluation_id):
                error = BlobError(reply.detail)
                error.digest = reply.digest
                raise error
        case trainer.TrainerFailed() if training_pass is not None and reply.training_pass == training_pass:
            if reply.abandons_run and pipeline:  # No schedule affects the initial state.
                leader.proposer.propose(plan_successor(leader.run, reply.detail))
            else:
                leader.fail_run(reply.detail)
        case _ if isinstance(reply, trainer.EvaluationReply) and leader.evaluation:
            if result := leader.evaluation.handle_trainer_reply(reply):
                if not leader.evaluation.is_outdated(result):
                    samples = reply.samples if isinstance(reply, trainer.EvaluationFinished) else None
                    leader.proposer.propose(result, [samples] if samples and result.samples_digest else [])
                leader.evaluation = None
                if leader.run.is_paused or leader.run.is_finished:
                    leader.discard_speculation()
