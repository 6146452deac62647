#include "origin/archive/bucket_mover.h"

#include <algorithm>

namespace touchline::origin {
namespace {

constexpr millis move_period_ms = 100;
constexpr millis probe_period_ms = 30'000;
constexpr millis move_retry_ms = 2000;

}  // namespace

void upload_page(archive_store& store, const blob& page, const archive_store::write_callback& done) {
  const archive::page seals = archive::unpack(*page.bytes).value();
  store.fill({.to = place::bucket,
              .page = archive::place_of(seals),
              .hashes = archive::blobs_named(seals),
              .given = {page}},
             [done](const order_result& result) { done(result.failure()); });
}

archive::index moved_to_bucket(archive::index index, page_number page) {
  for (archive::index_entry& entry : *index.mutable_pages()) {
    if (entry.page() == page) {
      entry.set_in_bucket(true);
      entry.clear_for_bucket();
    }
  }
  return index;
}

bucket_mover::bucket_mover(const archive_context& context, archive_store& store, index_writer& indexes)
    : context_(context),
      store_(store),
      indexes_(indexes),
      turns_(context, bucket_turn_ms,
             "a page could not be moved to the bucket, and stays on the disks meanwhile"),
      timer_(context.clock, util::priority::upkeep),
      next_probe_(context.clock, util::priority::upkeep) {
  if (context.bucket) {
    timer_.every(move_period_ms, [this] { check_matches(); });
    next_probe_.once(0, [this] { probe(); });
  }
}

std::string bucket_mover::lasting_error() const {
  return probe_error_.empty() ? turns_.lasting_error() : probe_error_;
}

void bucket_mover::probe() {
  compute(
      context_.uploaders,
      [bucket = context_.bucket] { return error_of([&] { static_cast<void>(bucket->list({})); }); },
      [this](std::string error) {
        probe_error_ = std::move(error);
        next_probe_.once(probe_error_.empty() ? probe_period_ms : move_retry_ms, [this] { probe(); });
      });
}

void bucket_mover::check_matches() {
  std::size_t unmoved = 0;
  for (const auto& [id, match] : context_.feed.matches()) {
    const video_head& head = match.video();
    if (!head.has_archive()) {
      continue;
    }
    const backlog& waiting = backlogs_[id];
    if (waiting.index_hash != head.archive().index_hash()) {
      read_backlog(head);
    }
    unmoved += waiting.pages;
    if (waiting.pages == 0) {
      turns_.rest(id);
    } else if (waiting.oldest.page() < discarded_pages(head).end) {
      read_backlog(head);
    } else if (!waiting.reading && turns_.try_begin(id, waiting.oldest.page())) {
      move(waiting.oldest, std::bind_front(&match_turns::end, &turns_, head.info()));
    }
  }
  unmoved_.Set(static_cast<double>(unmoved));
}

void bucket_mover::read_backlog(const video_head& head) {
  backlog& waiting = backlogs_.at(head.info().id());
  if (std::exchange(waiting.reading, true)) {
    return;
  }
  store_.read_index(head, [this, head, &waiting](const archive_store::shared_index& index) {
    if (!index) {
      context_.clock.after(move_retry_ms, [&waiting] { waiting.reading = false; });
      return;
    }
    waiting = {head.archive().index_hash()};
    for (const archive::index_entry& entry : index->pages()) {
      if (entry.for_bucket() && entry.page() >= discarded_pages(head).end && waiting.pages++ == 0) {
        waiting.oldest = archive::item_at(head.info().id(), entry.page(), entry.hash());
      }
    }
  });
}

void bucket_mover::move(const archive::item& page, const archive_store::write_callback& done) {
  const auto uploaded = [this, page, done](const std::string& error) {
    error.empty() ? commit(page, done) : done(error);
  };
  store_.search(page, [this, page, uploaded](const shared_bytes& bytes, lack why) {
    if (bytes) {
      upload_page(store_, {page.hash(), bytes}, uploaded);
    } else {  // a lost page must not hold up the rest
      uploaded(why == lack::lost ? "" : "no origin supplied " + shelf_path(page));
    }
  });
}

// Pages may have been added during the upload, so this starts from the head as it is now.
void bucket_mover::commit(const archive::item& page, const archive_store::write_callback& done) {
  const video_head& head = context_.feed.matches().at(page.match()).video();
  if (page.page() < discarded_pages(head).end) {
    done({});
    return;
  }
  store_.read_index(head, [this, head, page, done](const archive_store::shared_index& index) {
    const auto is_unmoved = [&](const archive::index_entry& each) {
      return each.page() == page.page() && each.for_bucket();
    };
    if (!index) {
      done("its index could not be read");
    } else if (std::ranges::any_of(index->pages(), is_unmoved)) {
      indexes_.commit_in_bucket(head, moved_to_bucket(*index, page.page()), done);
    } else {  // another origin is at work on the backlog
      done({});
      turns_.rest(page.match());
    }
  });
}

}  // namespace touchline::origin
