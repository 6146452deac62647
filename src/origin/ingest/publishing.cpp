#include "origin/ingest/publishing.h"

#include "origin/ingest/encoder_requests.h"
#include "origin/ingest/requests.h"
#include "origin/ingest/seal_draft.h"
#include "origin/ingest/sealing.h"

namespace touchline::origin {
namespace {

constexpr millis tidy_period_ms = 30'000;

}  // namespace

publishing::publishing(util::scheduler& clock, const cluster::cluster_clock& time, rpc::transport& peers,
                       const cluster::map_view& view, etcd& store, const std::filesystem::path& data_dir,
                       const publishing_workers& workers)
    : time_(time),
      shelf_(clock, data_dir / "blobs-1", workers.disk_writer, workers.disk_reader),
      blobs_(clock, peers, view, shelf_),
      mirror_(clock, peers, view, store, blobs_),
      repair_(clock, shelf_, blobs_, [this] { return mirror_.needed_blobs(); }),
      scout_(mirror_, workers.scouting),
      desk_({clock, time, view, mirror_, blobs_, scout_, workers.video, workers.events}),
      staged_sealer_(desk_),
      tidier_(clock) {
  sealing::register_metrics();
  register_encoder_metrics();
  tidier_.every(tidy_period_ms, [this] { tidy(); });
}

/// Every origin does this. It does no harm twice.
void publishing::tidy() {
  for (const auto& [id, copy] : mirror_.matches()) {
    const model::match_info& info = copy.video().info();
    if (info.ended_ms() != 0 && !is_retired(copy.video()) &&
        time_.now_ms().value_or(0) - info.ended_ms() > retire_after_ms) {
      desk_.submit(retire_match(desk_, info.name()), [](const verdict&) {});
    }
  }
}

}  // namespace touchline::origin
