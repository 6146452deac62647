#include "origin/blobs/blob_repair.h"

#include "util/bytes.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis sweep_period_ms = 1000;
/// A sweep takes about a microsecond for each, so this keeps sweeps to a hundredth of the loop.
constexpr millis blobs_swept_a_ms = 10;
constexpr millis first_sweep_retry_ms = 10;
constexpr std::size_t max_in_flight = 4;

}  // namespace

blob_repair::blob_repair(util::scheduler& clock, local_blob_store& local_store, replicated_blob_store& store,
                         needed_blobs_query wanted)
    : local_store_(local_store), store_(store), wanted_(std::move(wanted)), next_step_(clock) {
  next_step_.once(0, [this] { sweep(); });
}

void blob_repair::sweep() {
  const auto wanted = wanted_();
  if (!wanted) {
    next_step_.once(swept_once_ ? sweep_period_ms : first_sweep_retry_ms, [this] { sweep(); });
    return;
  }
  pause_ms_ = std::max(sweep_period_ms, std::ssize(*wanted) / blobs_swept_a_ms);
  local_store_.prune(*wanted);
  for (const std::string& hash : *wanted) {
    if (!local_store_.on_disk(hash)) {
      to_fetch_.push_back(hash);
    }
  }
  missing_files_.Set(static_cast<double>(to_fetch_.size()));
  fetch_more();
}

void blob_repair::fetch_more() {
  if (to_fetch_.empty() && in_flight_ == 0) {
    swept_once_ = true;
    next_step_.once(pause_ms_, [this] { sweep(); });
  }
  while (!to_fetch_.empty() && in_flight_ < max_in_flight) {
    const std::string hash = std::move(to_fetch_.back());
    to_fetch_.pop_back();
    ++in_flight_;
    store_.read(hash, [this, hash](const shared_bytes& bytes) { on_read(hash, bytes); });
  }
}

void blob_repair::on_read(const std::string& hash, const shared_bytes& bytes) {
  if (!bytes) {
    log::warn("no origin in reach has a needed segment", {{"hash", util::to_hex(hash)}});
  }
  if (!bytes || local_store_.on_disk(hash)) {
    one_done();
    return;
  }
  local_store_.write({hash, bytes}, [this](const std::string& error) {
    if (error.empty()) {
      repairs_.Increment();
    } else {
      to_fetch_.clear();  // the disk would refuse these too
    }
    one_done();
  });
}

void blob_repair::one_done() {
  --in_flight_;
  next_step_.once(0, [this] { fetch_more(); });
}

}  // namespace touchline::origin
