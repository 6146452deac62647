#include "origin/ingest/publishing.h"

#include "model/replay.h"
#include "origin/ingest/requests/requests.h"
#include "origin/ingest/seals/seal_draft.h"
#include "origin/ingest/seals/sealing.h"
#include "origin/ingest/uploads/encoder_requests.h"

namespace touchline::origin {
namespace {

constexpr millis retirement_period_ms = 30'000;
/// An archive that takes nothing must not fill the disks with the ends of matches.
constexpr millis retire_unarchived_after_ms = 24 * retire_after_ms;

}  // namespace

publishing::publishing(util::scheduler& clock, const cluster::cluster_clock& time, rpc::transport& peers,
                       const cluster::map_view& view, etcd& store, const std::filesystem::path& data_dir,
                       const publishing_workers& workers, origin_services services)
    : time_(time),
      local_store_(clock, data_dir / "blobs-1", workers.disk_writer, workers.disk_reader),
      blobs_(clock, peers, view, local_store_),
      metadata_(clock, peers, view, store, blobs_),
      repair_(clock, local_store_, blobs_, [this] { return metadata_.needed_blobs(); }),
      checkpointer_(metadata_, workers.checkpoints),
      admission_(clock, metadata_, services.busy_share),
      verifications_(clock, workers.verifier),
      queue_({clock, time, view, metadata_, blobs_, checkpointer_, admission_, workers.video, workers.events,
              workers.verifier, verifications_, std::move(services)}),
      staged_sealer_(queue_),
      retirement_timer_(clock) {
  sealing::register_metrics();
  register_encoder_metrics();
  retirement_timer_.every(retirement_period_ms, [this] { retire_ended_matches(); });
}

/// Every origin does this. It does no harm twice.
void publishing::retire_ended_matches() {
  for (const auto& [id, copy] : metadata_.matches()) {
    const model::match_info& info = copy.video().info();
    const bool unarchived = model::has_archive(info) && copy.video().archive().next() < copy.video().next();
    if (info.ended_ms() != 0 && !is_retired(copy.video()) &&
        time_.proven_ms().value_or(0) - info.ended_ms() >
            (unarchived ? retire_unarchived_after_ms : retire_after_ms)) {
      queue_.submit(retire_match(queue_, info), [](const publish_result&) {});
    }
  }
}

}  // namespace touchline::origin
