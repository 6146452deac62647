#include "origin/ingest/publishing.h"

#include "origin/ingest/requests.h"

namespace touchline::origin {
namespace {

constexpr millis tidy_period_ms = 30'000;

}  // namespace

publishing::publishing(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                       etcd& store, const std::filesystem::path& data_dir, const publishing_workers& workers)
    : clock_(clock),
      shelf_(clock, data_dir / "blobs-1", workers.disk_writer, workers.disk_reader),
      blobs_(clock, peers, view, shelf_),
      mirror_(clock, peers, view, store, blobs_),
      repair_(clock, shelf_, blobs_, [this] { return mirror_.needed_blobs(); }),
      scout_(mirror_, workers.scouting),
      desk_({clock, mirror_, blobs_, scout_, workers.video, workers.events}),
      tidier_(clock) {
  tidier_.every(tidy_period_ms, [this] { tidy(); });
}

/// Every origin does this. It does no harm twice.
void publishing::tidy() {
  for (const auto& [id, copy] : mirror_.matches()) {
    const model::match_info& info = copy.video().info();
    if (info.ended_ms() != 0 && !copy.video().retired() &&
        clock_.wall_ms() - info.ended_ms() > retire_after_ms) {
      desk_.submit(retire_match(desk_, info.name()), [](const verdict&) {});
    }
  }
}

}  // namespace touchline::origin
