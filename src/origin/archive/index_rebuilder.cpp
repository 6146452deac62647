#include "origin/archive/index_rebuilder.h"

namespace touchline::origin {
namespace {

constexpr millis turn_ms = 5000;

}  // namespace

index_rebuilder::index_rebuilder(const archive_context& context, archive_store& store, index_writer& indexes)
    : context_(context),
      store_(store),
      indexes_(indexes),
      turns_(context, turn_ms, "a lost index could not be made again from its pages") {}

void index_rebuilder::rebuild(const video_head& head) {
  if (head.archive().index_hash().empty() || !turns_.try_begin(head.info().id(), index_of(head).page())) {
    return;
  }
  store_.search(index_of(head), [this, head](const shared_bytes& /*bytes*/, lack why) {
    why == lack::lost ? add_next(head, std::make_shared<archive::index>()) : turns_.end(head.info(), "");
  });
}

void index_rebuilder::add_next(const video_head& head, const draft& index) {
  const auto end = std::bind_front(&match_turns::end, &turns_, head.info());
  const archive::item page =
      archive::item_at(head.info().id(), discarded_pages(head).end + index->pages_size());
  if (page.page() > index_of(head).page()) {
    indexes_.commit_on_disks(head, *index, {}, end);
    return;
  }
  const auto take = [=, this](place found_at, const shared_bytes& bytes, lack why) {
    if (const std::optional<archive::page> seals = bytes ? archive::unpack(*bytes) : std::nullopt) {
      archive::index_entry& entry = archive::append(*index, util::sha256(*bytes), *seals);
      entry.set_in_bucket(found_at == place::bucket);
      entry.set_for_bucket(context_.bucket && !entry.in_bucket());
    } else if (why == lack::lost) {
      archive::index_entry& entry = *index->add_pages();
      entry.set_page(page.page());
      entry.set_hash(util::sha256(""));
      entry.set_end_ms(head.previous().played_ms());
    } else {
      end("no origin supplied " + shelf_path(page));
      return;
    }
    add_next(head, index);
  };
  const auto or_from_disks = [=, this](archive::outcome result, const shared_bytes& bytes) {
    result == archive::lacking ? store_.search(page, std::bind_front(take, place::disk))
                               : take(place::bucket, bytes, lack::pending);
  };
  context_.bucket ? store_.read_copy(place::bucket, page, or_from_disks)
                  : or_from_disks(archive::lacking, nullptr);
}

}  // namespace touchline::origin
