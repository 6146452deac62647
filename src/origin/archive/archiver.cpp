#include "origin/archive/archiver.h"

#include <algorithm>

#include "model/replay.h"

namespace touchline::origin {
namespace {

constexpr millis archive_period_ms = 200;
constexpr millis turn_ms = 1000;

/// A page that has begun to leave the live store is passed over.
segment_number first_unarchived(const video_head& head) {
  return std::max(head.archive().next(),
                  archive::page_of(head.first() + feed::page_segments - 1) * feed::page_segments);
}

}  // namespace

archiver::archiver(const archive_context& context, archive_store& store, index_writer& indexes)
    : context_(context),
      store_(store),
      indexes_(indexes),
      turns_(context, turn_ms, "a page could not be archived, and will be tried again"),
      uploads_(context, bucket_turn_ms, ""),
      timer_(context.clock, util::priority::upkeep) {
  timer_.every(archive_period_ms, [this] { check_matches(); });
}

void archiver::check_matches() {
  for (const auto& [id, match] : context_.feed.matches()) {
    const video_head& head = match.video();
    const segment_number first = first_unarchived(head);
    const segment_number needed = head.info().ended_ms() != 0 ? 1 : feed::page_segments;
    if (!model::has_archive(head.info()) || head.retired() || first + needed > head.next()) {
      turns_.rest(id);
      uploads_.rest(id);
      continue;
    }
    waiting_.set({{"match", head.info().name()}}, head.next() - first);
    if (match.has_all_seals() && turns_.try_begin(id, archive::page_of(first))) {
      add_page(match, first);
    }
  }
  waiting_.remove_others();
}

void archiver::add_page(const match_metadata& match, segment_number first) {
  const video_head& head = match.video();
  archive::page seals;
  for (segment_number number = first; number < std::min(first + feed::page_segments, head.next()); ++number) {
    *seals.add_seals() = match.seal(number)->sealed();
  }
  store_.read_index(head, [this, head, seals = std::move(seals)](const archive_store::shared_index& before) {
    before ? store_page(head, *before, seals) : turns_.end(head.info(), "its index could not be read");
  });
}

void archiver::store_page(const video_head& head, const archive::index& before, const archive::page& seals) {
  const blob page = blob::of(archive::pack(seals));
  archive::index after = before;
  archive::append(after, page.hash, seals).set_for_bucket(context_.bucket != nullptr);
  after = trimmed(std::move(after), head);
  indexes_.commit_on_disks(head, after, page, [=, this](const std::string& refusal) {
    if (!refusal.empty()) {
      indexes_.trim(head, before);  // which may be what makes room
    }
    if (refusal.empty() || !context_.bucket) {
      turns_.end(head.info(), refusal);
      return;
    }
    if (!uploads_.try_begin(head.info().id(), after.pages().rbegin()->page())) {
      turns_.end(head.info(), "");
      turns_.rest(head.info().id());
      return;
    }
    const auto end = [this, info = head.info(), refusal](const std::string& error) {
      uploads_.end(info, "");
      turns_.end(info, error.empty() ? "" : fmt::format("{}; and {}", refusal, error));
    };
    upload_page(store_, page, [=, this](const std::string& error) {
      error.empty()
          ? indexes_.commit_in_bucket(head, moved_to_bucket(after, after.pages().rbegin()->page()), end)
          : end(error);
    });
  });
}

}  // namespace touchline::origin
