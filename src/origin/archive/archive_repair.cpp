#include "origin/archive/archive_repair.h"

#include <algorithm>
#include <ranges>

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis idle_ms = 500;
constexpr millis retry_ms = 5000;

page_number end_of(const archive_state& archived) {
  return archive::page_of(archived.next() + feed::page_segments - 1);
}

}  // namespace

archive_repair::archive_repair(const archive_context& context, archive_store& store)
    : context_(context), store_(store), timer_(context.clock, util::priority::upkeep) {
  missing_pages_.Set(1);  // until it knows which matches there are
  store_.on_damage([this](const archive::item& blob) {
    page_number& whole_before = progress_[blob.match()].whole_before;
    whole_before = std::min(whole_before, blob.page());
  });
  timer_.once(idle_ms, [this] { step(); });
}

std::size_t archive_repair::missing_pages(const video_head& head) const {
  const auto known = progress_.find(head.info().id());
  const page_number first = std::max(archive::page_of(head.archive().first()),
                                     known != progress_.end() ? known->second.whole_before : 0);
  return end_of(head.archive()) - std::min(first, end_of(head.archive()));
}

std::size_t archive_repair::missing_pages() const {
  std::size_t count = 0;
  for (const auto& [id, match] : context_.feed.matches()) {
    count += missing_pages(match.video());
  }
  return count;
}

void archive_repair::step() {
  if (context_.feed.current()) {
    missing_pages_.Set(static_cast<double>(missing_pages()));
  }
  for (const auto& [id, match] : context_.feed.matches() | std::views::reverse) {
    const video_head& head = match.video();
    if (!head.has_archive() || context_.clock.now_ms() < progress_[id].retry_ms) {
      continue;
    }
    const next_step done = [this, id = id, name = head.info().name()](const std::string& error) {
      if (!error.empty()) {
        progress_[id].retry_ms = context_.clock.now_ms() + retry_ms;
        log::warn("this origin's archive could not be brought up to date",
                  {{"match", name}, {"cause", error}});
      }
      timer_.once(0, [this] { step(); });
    };
    const page_number first_kept =
        head.info().deleted() ? all_pages : archive::page_of(head.archive().first());
    if (first_kept > progress_[id].erased_before && !store_.is_writing(id)) {
      erase_before(id, first_kept, done);
      return;
    }
    if (missing_pages(head) > 0) {
      store_.read_index(head, [this, head, done](const archive_store::shared_index& index) {
        index ? check_page(head, *index, done) : done("its index could not be read");
      });
      return;
    }
  }
  timer_.once(idle_ms, [this] { step(); });
}

void archive_repair::check_page(const video_head& head, const archive::index& index, const next_step& done) {
  progress& made = progress_[head.info().id()];
  const auto entry = std::ranges::find_if(index.pages(), [&](const archive::index_entry& each) {
    return each.page() >= made.whole_before && !each.in_bucket();
  });
  if (entry == index.pages().end()) {
    made.whole_before = end_of(head.archive());
    done({});
    return;
  }
  const archive::item page = archive::item_at(head.info().id(), entry->page(), entry->hash());
  const auto written = [&made, from = made.whole_before, page, done](const std::string& error) {
    if (error.empty() && made.whole_before == from) {
      made.whole_before = page.page() + 1;
    }
    done(error);
  };
  const auto write_with = [this, page, written](const blob& own_index) {
    store_.read(page, [=, this](archive::outcome /*result*/, const shared_bytes& bytes) {
      bytes ? store_.write_to_disk({page.hash(), bytes}, own_index, written)
            : written("no origin in reach has " + shelf_path(page));
    });
  };
  if (const archive::item newest = index_of(head); newest.page() == page.page()) {
    store_.read(newest, [=](archive::outcome /*result*/, const shared_bytes& bytes) {
      bytes ? write_with({newest.hash(), bytes}) : written("its index could not be read");
    });
  } else {
    write_with({});
  }
}

void archive_repair::erase_before(match_id match, page_number first_kept, const next_step& done) {
  compute(
      context_.writers,
      [disk = context_.disk, bucket = context_.bucket, match, first_kept] {
        return error_of([&] {
          disk->erase_before(match, first_kept);
          if (bucket) {
            bucket->erase_before(match, first_kept);
          }
        });
      },
      [this, match, first_kept, done](const std::string& error) {
        if (error.empty()) {
          progress_[match].erased_before = first_kept;
        }
        done(error);
      });
}

}  // namespace touchline::origin
