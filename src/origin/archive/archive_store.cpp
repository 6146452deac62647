#include "origin/archive/archive_store.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr std::size_t max_index_bytes = std::size_t{2} << 20;
/// Each page brings a new index, and nobody asks for the last one again.
constexpr millis index_idle_ms = 10'000;

struct checked_read {
  shared_bytes bytes;
  bool damaged = false;
};

checked_read read_checked(const shelf& from, const archive::item& blob) {
  checked_read found;
  if (const std::string error = error_of([&] { found.bytes = from.get(blob); }); !error.empty()) {
    log::warn("an archived file could not be read", {{"file", shelf_path(blob)}, {"cause", error}});
  }
  return found.bytes && util::sha256(*found.bytes) != blob.hash() ? checked_read{.damaged = true} : found;
}

bool has_name(const archive::index_entry& entry, const std::string& name) {
  return std::ranges::find(entry.names(), name) != entry.names().end();
}

}  // namespace

archive_store::archive_store(const archive_context& context)
    : context_(context), indexes_(context.clock, max_index_bytes) {}

void archive_store::read(const archive::item& wanted, const read_callback& done) {
  const auto known = context_.feed.matches().find(wanted.match());
  if (known == context_.feed.matches().end()) {
    done(archive::failed, nullptr);
    return;
  }
  const video_head& head = known->second.video();
  if (head.info().deleted() ||
      (wanted.name().empty() && wanted.page() < archive::page_of(head.archive().first()))) {
    done(archive::absent, nullptr);
  } else if (wanted.hash().empty()) {
    read_page(head, wanted, done);
  } else if (context_.live.on_disk(wanted.hash()) ||
             wanted.page() * feed::page_segments >= head.archive().next()) {
    context_.feed.read(wanted.hash(), [this, wanted, done](const shared_bytes& bytes) {
      bytes ? done(archive::found, bytes) : read_archived(wanted, done);
    });
  } else {
    read_archived(wanted, done);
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
        read_archived(archive::item_at(wanted.match(), entry.page(), entry.hash()), done);
        return;
      }
    }
    done(index && is_settled ? archive::absent : archive::failed, nullptr);
  });
}

void archive_store::read_index(const video_head& head, const std::function<void(const shared_index&)>& done) {
  const std::string& hash = head.archive().index_hash();
  if (hash.empty()) {
    done(std::make_shared<archive::index>());
  } else if (const shared_index* kept = indexes_.find(hash)) {
    done(shared_index(*kept));
  } else {
    read_archived(index_of(head), [this, hash, done](archive::outcome /*result*/, const shared_bytes& bytes) {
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

void archive_store::read_own_copy(const archive::item& blob, read_callback done) {
  compute(
      context_.readers,
      [disk = context_.disk, blob] {
        checked_read found = read_checked(*disk, blob);
        if (found.damaged) {
          log::warn("an archived file is damaged, and will be fetched again", {{"file", shelf_path(blob)}});
          error_of([&] { disk->erase(blob); });
        }
        return found;
      },
      [this, blob, done = std::move(done)](const checked_read& found) {
        if (found.damaged) {
          damaged_files_.Increment();
          on_damage_(blob);
        }
        done(found.bytes ? archive::found : archive::failed, found.bytes);
      });
}

// A match can have pages on the disks and in the bucket, if the settings have changed.
void archive_store::read_archived(const archive::item& blob, const read_callback& done) {
  read_own_copy(blob, [this, blob, done](archive::outcome result, const shared_bytes& own) {
    if (own) {
      done(result, own);
    } else if (!context_.bucket) {
      read_from_others(blob, done);
    } else {
      compute(
          context_.readers, [bucket = context_.bucket, blob] { return read_checked(*bucket, blob); },
          [this, blob, done](const checked_read& found) {
            damaged_files_.Increment(found.damaged ? 1 : 0);
            found.bytes ? done(archive::found, found.bytes) : read_from_others(blob, done);
          });
    }
  });
}

void archive_store::read_from_others(const archive::item& blob, const read_callback& done) {
  std::vector<node_id> others = context_.view.origins();
  std::erase(others, context_.view.self());
  std::ranges::sort(others, {}, [&](node_id other) { return util::stable_hash(blob.hash(), other); });
  archive::request asked;
  *asked.mutable_wanted() = blob;
  context_.link.ask(asked, std::move(others), done);
}

void archive_store::write_to_disk(const blob& page, const blob& index, write_callback done) {
  write(context_.disk, page, index, std::move(done));
}

void archive_store::write_to_bucket(const blob& page, const blob& index, write_callback done) {
  write(context_.bucket, page, index, std::move(done));
}

void archive_store::write(std::shared_ptr<const shelf> to, const blob& page, const blob& index,
                          write_callback done) {
  const std::optional<archive::page> seals = archive::unpack(*page.bytes);
  if (!seals) {
    done("the page is damaged");
    return;
  }
  const page_key key{seals->seals(0).match(), archive::page_of(seals->seals(0).number())};
  const auto [place, is_only_one] = writes_.try_emplace(key);
  page_write& begun = place->second;
  if (!is_only_one) {  // two threads must not write one file
    begun.done = [=, this, earlier = std::move(begun.done)](const std::string& error) {
      write(to, page, index, done);
      earlier(error);
    };
    return;
  }
  begun = {.to = std::move(to), .done = std::move(done)};
  std::set<std::string> hashes = archive::blobs_named(*seals);
  std::set<std::string> intact = hashes;
  std::erase_if(intact, [this](const std::string& hash) { return !context_.live.on_disk(hash); });
  for (const blob* each : {&page, &index}) {
    if (each->bytes) {
      begun.given[each->hash] = each->bytes;
      hashes.insert(each->hash);
    }
  }
  if (begun.to != context_.disk) {
    begun.lacking.assign(hashes.begin(), hashes.end());
    write_next(key, "");
    return;
  }
  compute(
      context_.writers,
      [disk = context_.disk, key, hashes, intact] {
        std::vector<std::string> lacking;
        std::string error =
            error_of([&] { lacking = disk->link(archive::item_at(key.first, key.second), hashes, intact); });
        return std::pair(lacking, error);
      },
      [this, key](const auto& linked) {
        writes_.at(key).lacking = linked.first;
        write_next(key, linked.second);
      });
}

void archive_store::write_next(page_key key, const std::string& error) {
  page_write& going = writes_.at(key);
  if (!error.empty() || going.lacking.empty()) {
    writes_.extract(key).mapped().done(error);
    return;
  }
  const archive::item next = archive::item_at(key.first, key.second, going.lacking.back());
  going.lacking.pop_back();
  const auto store = [this, key, next, to = going.to](archive::outcome /*result*/,
                                                      const shared_bytes& bytes) {
    compute(
        context_.writers,
        [to, next, bytes] {
          return bytes ? error_of([&] { to->put(next, *bytes); })
                       : "no origin in reach has " + shelf_path(next);
        },
        [this, key](const std::string& failure) { write_next(key, failure); });
  };
  if (const auto given = going.given.find(next.hash()); given != going.given.end()) {
    store(archive::found, given->second);
  } else {
    read(next, store);
  }
}

}  // namespace touchline::origin
