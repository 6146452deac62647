#include "origin/archive/index_rebuilder.h"

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis pause_ms = 5000;

const std::string& blank_hash() {
  static const std::string hash = util::sha256("");
  return hash;
}

archive::index blank_index(const video_head& head) {
  archive::index made;
  for (page_number page = discarded_pages(head).end; page <= index_of(head).page(); ++page) {
    archive::index_entry& entry = *made.add_pages();
    entry.set_page(page);
    entry.set_hash(blank_hash());
    entry.set_end_ms(head.previous().played_ms());
  }
  return made;
}

}  // namespace

void index_rebuilder::review(const video_head& head) {
  const millis now_ms = context_.clock.now_ms();
  millis& due_ms = due_ms_.try_emplace(head.info().id(), now_ms).first->second;
  if (head.archive().index_hash().empty() || now_ms < due_ms) {
    return;
  }
  due_ms = std::numeric_limits<millis>::max();
  store_.search(index_of(head),
                [this, made = std::make_shared<draft>(draft{head})](const shared_bytes& bytes, lack why) {
                  made->is_news = why == lack::lost;
                  if (made->is_news) {
                    made->before = blank_index(made->head);
                  } else if (bytes) {
                    made->before.ParseFromString(*bytes);
                  }
                  add_next(made);
                });
}

void index_rebuilder::add_next(const std::shared_ptr<draft>& made) {
  const model::match_info& match = made->head.info();
  auto next = made->before.pages().begin() + made->after.pages_size();
  for (; next != made->before.pages().end() && next->hash() != blank_hash(); ++next) {
    *made->after.add_pages() = *next;
  }
  if (next == made->before.pages().end()) {
    made->is_news ? indexes_.commit_on_disks(made->head, made->after, {},
                                             std::bind_front(&index_rebuilder::end, this, match))
                  : end(match, "");
    return;
  }
  const archive::item page = archive::item_at(match.id(), next->page());
  const auto take = [this, made, next, page](place found_at, const shared_bytes& bytes, lack why) {
    if (const std::optional<archive::page> seals = bytes ? archive::unpack(*bytes) : std::nullopt) {
      archive::index_entry& entry = archive::append(made->after, util::sha256(*bytes), *seals);
      entry.set_in_bucket(found_at == place::bucket);
      entry.set_for_bucket(context_.bucket && !entry.in_bucket());
      made->is_news = true;
    } else if (why == lack::lost) {
      *made->after.add_pages() = *next;
    } else {
      end(made->head.info(), "no origin supplied " + shelf_path(page));
      return;
    }
    add_next(made);
  };
  const auto or_from_disks = [this, page, take](archive::outcome result, const shared_bytes& bytes) {
    result == archive::lacking ? store_.search(page, std::bind_front(take, place::disk))
                               : take(place::bucket, bytes, lack::pending);
  };
  context_.bucket ? store_.read_copy(place::bucket, page, or_from_disks)
                  : or_from_disks(archive::lacking, nullptr);
}

void index_rebuilder::end(const model::match_info& match, const std::string& error) {
  due_ms_[match.id()] = context_.clock.now_ms() + pause_ms;
  if (!error.empty()) {
    log::warn("an index could not be made again from its pages", {{"match", match.name()}, {"cause", error}});
  }
}

}  // namespace touchline::origin
