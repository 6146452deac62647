#include "origin/blobs/blob_repair.h"

#include "util/bytes.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis sweep_period_ms = 1000;
/// A sweep takes about a microsecond for each, so this keeps sweeps to a hundredth of the loop.
constexpr millis blobs_swept_a_ms = 10;
constexpr millis first_sweep_retry_ms = 10;

}  // namespace

blob_repair::blob_repair(util::scheduler& clock, local_blob_store& local_store, replicated_blob_store& store,
                         needed_blobs_query wanted)
    : local_store_(local_store), store_(store), wanted_(std::move(wanted)), next_step_(clock) {
  missing_files_.Set(1);  // until it knows which are needed
  next_step_.once(0, [this] { sweep(); });
}

void blob_repair::sweep() {
  const auto wanted = wanted_();
  if (!wanted) {
    next_step_.once(caught_up_ ? sweep_period_ms : first_sweep_retry_ms, [this] { sweep(); });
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

void blob_repair::end_sweep() {
  lacking_ = {};
  // The others delete a blob that expires during the sweep, which is no loss.
  const auto wanted = unmended_.empty() ? std::nullopt : wanted_();
  for (const auto& [hash, why] : std::exchange(unmended_, {})) {
    lacking_[why] += !wanted || wanted->contains(hash) ? 1 : 0;
  }
  caught_up_ = caught_up_ || lacking_[lack::pending] == 0;
  missing_files_.Set(static_cast<double>(lacking_.missing()));
  lost_files_.Set(static_cast<double>(lacking_[lack::lost]));
  next_step_.once(pause_ms_, [this] { local_store_.audit([this] { sweep(); }); });
}

void blob_repair::fetch_more() {
  if (to_fetch_.empty() && window_.is_idle()) {
    end_sweep();
  }
  while (!to_fetch_.empty() && window_.try_begin()) {
    const std::string hash = std::move(to_fetch_.back());
    to_fetch_.pop_back();
    store_.search(hash, std::bind_front(&blob_repair::on_read, this, hash));
  }
}

void blob_repair::on_read(const std::string& hash, const shared_bytes& bytes, lack why) {
  if (!bytes) {
    log::warn("no origin supplied a needed segment", {{"hash", util::to_hex(hash)}});
    one_done(hash, why);
    return;
  }
  window_.note_size(bytes->size());
  if (local_store_.on_disk(hash)) {
    one_done(hash, lack::none);
    return;
  }
  local_store_.write({hash, bytes}, [this, hash](const std::string& error) {
    if (error.empty()) {
      repairs_.Increment();
    } else {
      for (const std::string& other : std::exchange(to_fetch_, {})) {  // the disk would refuse these too
        unmended_[other] = lack::refused;
      }
    }
    one_done(hash, error.empty() ? lack::none : lack::refused);
  });
}

void blob_repair::one_done(const std::string& hash, lack why) {
  window_.end();
  if (why == lack::none) {
    missing_files_.Decrement();
  } else {
    unmended_[hash] = why;
  }
  next_step_.once(0, [this] { fetch_more(); });
}

}  // namespace touchline::origin
