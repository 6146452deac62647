#include "render/base_choice.h"

#include "feed/archive/archive_access.h"
#include "pixels/further_bases.h"
#include "util/metrics.h"

namespace touchline::render {

void fetch_further_base(util::scheduler& clock, feed::follower& feed, const feed::match& match,
                        segment_number number, const std::string& hash,
                        std::function<void(shared_bytes)> done) {
  static prometheus::Counter& late =
      util::counter("touchline_further_bases_late_total",
                    "Clean bases that did not reach this machine in time, so that viewers got the cards.");
  if (shared_bytes bytes = feed.held(hash)) {
    done(std::move(bytes));
    return;
  }
  if (match.next() - number > match.seals.size() && feed.archive() != nullptr) {
    feed.archive()->read_blob(
        match, number, hash,
        [done](feed::archive::outcome /*result*/, const shared_bytes& bytes) { done(bytes); });
    return;
  }
  const auto wait = std::make_shared<util::timer>(clock);
  wait->once(further_base_wait_ms, [done] {
    late.Increment();
    done(nullptr);
  });
  feed.fetch_ahead(hash, [wait, done = std::move(done)](shared_bytes bytes) {
    if (wait->pending()) {
      wait->stop();
      done(std::move(bytes));
    }
  });
}

std::function<void(shared_bytes)> detaching(model::base_kind kind, std::function<void(shared_bytes)> done) {
  return [kind, done = std::move(done)](const shared_bytes& bytes) {
    if (!bytes || (kind == model::usual_base && pixels::bases_attached(*bytes).empty())) {
      done(bytes);
      return;
    }
    std::string own = pixels::detach_base(*bytes, kind);
    done(own.empty() ? nullptr : share(std::move(own)));
  };
}

}  // namespace touchline::render
