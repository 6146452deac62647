#include "origin/archive/archive_store.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr std::size_t max_index_bytes = std::size_t{2} << 20;
/// Each page brings a new index, and nobody asks for the last one again.
constexpr millis index_idle_ms = 10'000;
/// A bucket's answer takes long whatever the size, so many objects go at once.
constexpr std::size_t upload_window_bytes = std::size_t{32} << 20;

struct checked_read {
  archive::outcome result = archive::lacking;
  shared_bytes bytes;
  bool damaged = false;
};

archive::item blob_in(archive::item page, const std::string& hash) {
  page.set_hash(hash);
  return page;
}

checked_read check(const shelf& from, const archive::item& blob, page_finder* finder = nullptr) {
  shared_bytes bytes;
  const std::string error =
      error_of([&] { bytes = finder != nullptr ? finder->find(from, blob) : from.get(blob); });
  if (!error.empty()) {
    log::warn("an archived file could not be read", {{"file", shelf_path(blob)}, {"cause", error}});
    return {archive::failed};
  }
  if (bytes && finder == nullptr && util::sha256(*bytes) != blob.hash()) {
    log::warn("an archived file is damaged, and will be fetched again", {{"file", shelf_path(blob)}});
    return {.damaged = true};
  }
  return {bytes ? archive::found : archive::lacking, bytes};
}

/// Blocks. It finds which files must be put.
order_result survey(const shelf& at, const page_order& order, prometheus::Counter& damaged_files) {
  order_result found{.lacking = order.hashes};
  for (const blob& each : order.given) {
    found.lacking.insert(each.hash);
  }
  found.error = error_of([&] {
    const std::set<std::string> listed = at.list(order.page);
    std::erase_if(found.lacking, [&](const std::string& hash) {
      if (!listed.contains(hash) || !(order.doubts_all || order.doubted.contains(hash))) {
        return listed.contains(hash);
      }
      const checked_read copy = check(at, blob_in(order.page, hash));
      damaged_files.Increment(copy.damaged ? 1 : 0);
      return copy.bytes != nullptr;
    });
    found.was_whole = found.lacking.empty();
    if (std::ranges::any_of(found.lacking,
                            [&](const std::string& hash) { return order.hashes.contains(hash); })) {
      found.lacking = at.prepare(order.page, found.lacking);
    }
  });
  found.why = found.error.empty() ? lack::none : lack::refused;
  return found;
}

bool has_name(const archive::index_entry& entry, const std::string& name) {
  return std::ranges::find(entry.names(), name) != entry.names().end();
}

}  // namespace

archive_store::archive_store(const archive_context& context)
    : context_(context), indexes_(context.clock, max_index_bytes) {}

const video_head& archive_store::head_of(match_id match) const {
  const auto known = context_.feed.matches().find(match);
  return known == context_.feed.matches().end() ? video_head::default_instance() : known->second.video();
}

archive::item archive_store::with_folder(archive::item blob) const {
  blob.set_folder(head_of(blob.match()).archive_folder());
  return blob;
}

std::shared_ptr<const shelf> archive_store::shelf_at(place where) const {
  return where == place::bucket ? context_.bucket : context_.disk;
}

const offload& archive_store::writers_to(place where) const {
  return where == place::bucket ? context_.uploaders : context_.writers;
}

void archive_store::read(const archive::item& wanted, const read_callback& done) {
  const video_head& head = head_of(wanted.match());
  // An archive that begins late, as after a restore, leaves a few segments to the live store alone.
  const segment_number first =
      wanted.hash().empty() ? head.archive().first() : std::min(head.archive().first(), head.first());
  if (!head.has_info()) {
    done(archive::failed, nullptr);
  } else if (head.info().deleted() || (wanted.name().empty() && wanted.page() < archive::page_of(first))) {
    done(archive::absent, nullptr);
  } else if (wanted.hash().empty()) {
    read_page(head, wanted, done);
  } else {
    search(wanted, [done](const shared_bytes& bytes, lack /*why*/) {
      done(bytes ? archive::found : archive::failed, bytes);
    });
  }
}

void archive_store::read_page(const video_head& head, const archive::item& wanted,
                              const read_callback& done) {
  // This origin's head may be old, but a page that has begun to leave the live store is never archived later.
  const bool is_settled =
      wanted.name().empty() ? wanted.page() * feed::page_segments < head.first() : context_.feed.current();
  read_index(head, [this, wanted, done, is_settled](const shared_index& index) {
    for (const archive::index_entry& entry : (index ? *index : archive::index::default_instance()).pages()) {
      if (wanted.name().empty() ? entry.page() == wanted.page() : has_name(entry, wanted.name())) {
        read_entry(wanted.match(), entry, done);
        return;
      }
    }
    done(index && is_settled ? archive::absent : archive::failed, nullptr);
  });
}

// A lost page is a gap. As a failure it would stop every playlist that spans it.
void archive_store::read_entry(match_id match, const archive::index_entry& entry, const read_callback& done) {
  search(archive::item_at(match, entry.page(), entry.hash()),
         [done, sees_its_place = context_.bucket || !entry.in_bucket()](const shared_bytes& bytes, lack why) {
           const archive::outcome otherwise =
               why == lack::lost && sees_its_place ? archive::absent : archive::failed;
           done(bytes ? archive::found : otherwise, bytes);
         });
}

void archive_store::read_index(const video_head& head, const std::function<void(const shared_index&)>& done) {
  const std::string& hash = head.archive().index_hash();
  if (hash.empty()) {
    done(std::make_shared<archive::index>());
  } else if (const shared_index* kept = indexes_.find(hash)) {
    done(shared_index(*kept));
  } else {
    search(index_of(head), [this, hash, done](const shared_bytes& bytes, lack /*why*/) {
      const auto index = std::make_shared<archive::index>();
      if (!bytes || !index->ParseFromString(*bytes)) {
        done(nullptr);
        return;
      }
      indexes_.drop_unused_for(index_idle_ms);
      indexes_.put(hash, index, bytes->size());
      done(index);
    });
  }
}

void archive_store::read_copy(place from, const archive::item& blob, const read_callback& done) {
  compute(
      context_.readers,
      [at = shelf_at(from), blob = with_folder(blob), finder = blob.hash().empty() ? finder_ : nullptr] {
        return check(*at, blob, finder.get());
      },
      [this, from, blob, done](const checked_read& copy) {
        damaged_files_.Increment(copy.damaged ? 1 : 0);
        // A bucket that does not answer has said nothing of the object.
        if (copy.result == archive::lacking || (copy.result == archive::failed && from == place::disk)) {
          on_doubt_(from, blob);
        }
        done(copy.result, copy.bytes);
      });
}

void archive_store::read_own_copy(const archive::item& blob, const read_callback& done) {
  if (context_.live.on_disk(blob.hash())) {
    context_.live.read(blob.hash(), [this, blob, done](const shared_bytes& bytes) {
      bytes ? done(archive::found, bytes) : read_copy(place::disk, blob, done);
    });
    return;
  }
  read_copy(place::disk, blob, [this, blob, done](archive::outcome result, const shared_bytes& archived) {
    if (archived) {
      done(result, archived);
    } else {  // the live store may have a file that it has yet to check
      context_.live.read(blob.hash(), [done, result](const shared_bytes& bytes) {
        done(bytes ? archive::found : result, bytes);
      });
    }
  });
}

void archive_store::search(const archive::item& blob, const search_callback& done) {
  read_own_copy(blob, [this, blob, done](archive::outcome own, const shared_bytes& bytes) {
    if (bytes) {
      done(bytes, lack::none);
      return;
    }
    search_elsewhere(blob, [done, own](const shared_bytes& found, lack why) {
      done(found, why == lack::lost && own == archive::failed ? lack::out_of_reach : why);
    });
  });
}

void archive_store::search_elsewhere(const archive::item& blob, const search_callback& done) {
  const auto or_from_others = [this, blob, done](archive::outcome result, const shared_bytes& bytes) {
    bytes ? done(bytes, lack::none)
          : read_from_others(blob, result == archive::lacking ? lack::lost : lack::out_of_reach, done);
  };
  if (blob.page() * feed::page_segments >= head_of(blob.match()).archive().next()) {
    context_.feed.read(blob.hash(), std::bind_front(or_from_others, archive::lacking));
  } else if (context_.bucket) {
    read_copy(place::bucket, blob, or_from_others);
  } else {
    or_from_others(archive::lacking, nullptr);
  }
}

void archive_store::read_from_others(const archive::item& blob, lack least, const search_callback& done) {
  std::vector<node_id> others = context_.view.origins();
  std::erase(others, context_.view.self());
  std::ranges::sort(others, {}, [&](node_id other) { return util::stable_hash(blob.hash(), other); });
  archive::request asked;
  *asked.mutable_wanted() = blob;
  context_.link.ask(asked, std::move(others),
                    [least, done](archive::outcome result, const shared_bytes& bytes) {
                      if (bytes || result == archive::failed) {
                        done(bytes, bytes ? lack::none : lack::pending);
                      } else {
                        done(nullptr, result == archive::lacking ? least : lack::out_of_reach);
                      }
                    });
}

void archive_store::deposit(const archive::deposit& given, const write_callback& done) {
  page_order order{.page = given.index_place(), .given = {blob::of(given.index())}, .doubts_all = true};
  if (!given.has_index_place()) {
    const std::optional<archive::page> seals = archive::unpack(given.page());
    if (!seals) {
      done("the page is damaged");
      return;
    }
    order.page = archive::place_of(*seals);
    order.hashes = archive::blobs_named(*seals);
    order.given.push_back(blob::of(given.page()));
  }
  fill(std::move(order), [done](const order_result& result) { done(result.failure()); });
}

void archive_store::discard(place from, const video_head& head, write_callback done) {
  if (from == place::bucket && head.shares_archive_folder()) {
    done({});
    return;
  }
  const discarded_pages pages(head);
  compute(
      writers_to(from),
      [at = shelf_at(from), first = with_folder(archive::item_at(head.info().id(), pages.first)),
       end = pages.end] { return error_of([&] { at->erase_pages(first, end); }); },
      std::move(done));
}

void archive_store::fill(page_order order, order_callback done) {
  const page_key key{order.to, order.page.match(), order.page.page()};
  if (discarded_pages(head_of(order.page.match())).contains(order.page.page())) {
    done({.why = lack::refused, .error = "the page has been discarded"});
    return;
  }
  if (const auto open = writes_.find(key); open != writes_.end()) {  // two threads must not write one file
    open->second.done = [=, this, earlier = std::move(open->second.done)](const order_result& result) {
      fill(order, done);
      earlier(result);
    };
    return;
  }
  order.page = with_folder(order.page);
  writes_.emplace(key, page_write{order, std::move(done),
                                  rpc::fetch_window(order.to == place::bucket ? upload_window_bytes
                                                                              : repair_window_bytes)});
  compute(
      writers_to(order.to),
      [at = shelf_at(order.to), order, &damaged = damaged_files_] { return survey(*at, order, damaged); },
      [this, key](order_result found) {
        page_write& going = writes_.at(key);
        if (found.why == lack::none) {
          going.untried.assign(found.lacking.begin(), found.lacking.end());
          // A refusal ends the try, and must not fall on the same file each time.
          std::ranges::sort(going.untried, {}, [now_ms = context_.clock.now_ms()](const std::string& hash) {
            return util::stable_hash(hash, now_ms);
          });
        }
        going.result = std::move(found);
        write_more(key);
      });
}

void archive_store::write_more(const page_key& key) {
  page_write& going = writes_.at(key);
  if (going.untried.empty() && going.window.is_idle()) {
    const page_write ended = std::move(writes_.extract(key).mapped());
    if (const archive::item& page = ended.order.page;
        discarded_pages(head_of(page.match())).contains(page.page())) {
      on_doubt_(ended.order.to, blob_in(page, ""));
    }
    ended.done(ended.result);
    return;
  }
  while (!going.untried.empty() && going.window.try_begin()) {
    const archive::item next = blob_in(going.order.page, going.untried.back());
    going.untried.pop_back();
    if (const auto given = std::ranges::find(going.order.given, next.hash(), &blob::hash);
        given != going.order.given.end()) {
      write_one(key, next, given->bytes, lack::none);
    } else {
      search(next, std::bind_front(&archive_store::write_one, this, key, next));
    }
  }
}

void archive_store::write_one(const page_key& key, const archive::item& blob, const shared_bytes& bytes,
                              lack why) {
  page_write& going = writes_.at(key);
  if (bytes) {
    going.window.note_size(bytes->size());
  }
  compute(
      writers_to(going.order.to),
      [to = shelf_at(going.order.to), blob, bytes] {
        return bytes ? error_of([&] { to->put(blob, *bytes); }) : "no origin supplied " + shelf_path(blob);
      },
      std::bind_front(&archive_store::on_written, this, key, blob.hash(), bytes ? lack::refused : why));
}

void archive_store::on_written(const page_key& key, const std::string& hash, lack why,
                               const std::string& error) {
  page_write& going = writes_.at(key);
  going.window.end();
  if (error.empty()) {
    going.result.lacking.erase(hash);
  } else {
    if (why >= going.result.why) {
      going.result.why = why;
      going.result.error = error;
    }
    if (why == lack::refused) {
      going.untried.clear();
    }
  }
  write_more(key);
}

}  // namespace touchline::origin
