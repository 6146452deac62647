#include "feed/archive/archive_reader.h"

#include <algorithm>

#include "model/replay.h"
#include "util/bytes.h"

namespace touchline::feed {
namespace {

constexpr std::size_t max_cached_bytes = std::size_t{128} << 20;
/// As they are sent. In memory they take about four times that.
constexpr std::size_t max_recalled_bytes = std::size_t{8} << 20;
/// Longer than a request is held.
constexpr millis idle_ms = 120'000;

std::string key_of(const archive::item& wanted) {
  return wanted.hash().empty() ? wanted.SerializeAsString() : wanted.hash();
}

bool is_cut_off(const cluster::map_view& view, const rpc::transport& peers) {
  return std::ranges::all_of(view.origins(), [&peers](node_id origin) { return peers.unreachable(origin); });
}

std::vector<node_id> origins_for(const cluster::map_view& view, const std::string& key) {
  std::vector<node_id> origins = view.origins();
  std::ranges::sort(origins, {}, [&key](node_id node) { return util::stable_hash(key, node); });
  return origins;
}

/// A gateway that reaches no origin answers `lacking`, which tells the edge that asked to fetch for itself.
/// Any other refusal stands, or a busy site would outrun its budget.
archive_link::callback if_lacking(fetch_queue::fetch instead, archive_link::callback done) {
  return [instead = std::move(instead), done = std::move(done)](archive::outcome result,
                                                                const shared_bytes& bytes) {
    if (result == archive::lacking) {
      instead(done);
    } else {
      done(result, bytes);
    }
  };
}

}  // namespace

archive_reader::archive_reader(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                               const cluster::gossip& site, match_replica& matches, const blob_cache& live,
                               blob_fetcher& feed)
    : clock_(clock),
      peers_(peers),
      view_(view),
      site_(site),
      matches_(matches),
      live_(live),
      feed_(feed),
      link_(clock, peers,
            [this](node_id /*from*/, const archive::request& asked, archive_link::callback done) {
              read(asked.wanted(), true, std::move(done));
            }),
      queue_(clock, peers),
      bytes_(clock, max_cached_bytes),
      recalled_(clock, max_recalled_bytes) {}

void archive_reader::recall(const match& of, segment_number number, callback done) {
  const page_number page = archive::page_of(number);
  if (recalled_.find({of.info.id(), page}) != nullptr) {
    done(archive::found);
  } else {
    read_and_recall(of, archive::item_at(model::watched_match(of.info), page), std::move(done));
  }
}

void archive_reader::recall_named(const match& of, const std::string& name, callback done) {
  archive::item wanted = archive::item_at(model::watched_match(of.info), 0);
  wanted.set_name(name);
  read_and_recall(of, wanted, std::move(done));
}

void archive_reader::read_page(const match& of, page_number page, archive_link::callback done) {
  read(archive::item_at(model::watched_match(of.info), page), false, std::move(done));
}

void archive_reader::read_blob(const match& of, segment_number number, const std::string& hash,
                               archive_link::callback done) {
  read(archive::item_at(model::watched_match(of.info), archive::page_of(number), hash), false,
       std::move(done));
}

shared_bytes archive_reader::held(std::string_view hash) const {
  const shared_bytes* kept = bytes_.find(std::string(hash));
  return kept != nullptr ? *kept : nullptr;
}

void archive_reader::fetch_recalled(const std::string& hash, const std::function<void(shared_bytes)>& done) {
  const auto place = places_.lower_bound({hash, {}});
  // Live video does not wait for the archive.
  if (place == places_.end() || place->first != hash || matches_.is_on_air(hash)) {
    done(nullptr);
    return;
  }
  const auto [id, page] = place->second;
  read_blob(*matches_.find(id), page * page_segments, hash,
            [this, tried = *place, done](archive::outcome result, const shared_bytes& bytes) {
              if (result == archive::absent) {  // deleted or trimmed, but another page may name it too
                places_.erase(tried);
                fetch_recalled(tried.first, done);
              } else {
                done(bytes);
              }
            });
}

void archive_reader::expire() {
  bytes_.drop_unused_for(retention_ms);
  recalled_.drop_unused_for(idle_ms);
  cache_bytes_.Set(static_cast<double>(bytes_.bytes() + recalled_.bytes()));
}

void archive_reader::read(const archive::item& wanted, bool for_site_peer, archive_link::callback done) {
  const std::string key = key_of(wanted);
  const shared_bytes recent = live_.find(key);
  if (const shared_bytes bytes = recent ? recent : held(key)) {
    done(archive::found, bytes);
    return;
  }
  const bool is_gateway = gateway() == view_.self();
  const bool cut_off = is_cut_off(view_, peers_);
  if (for_site_peer && is_gateway && cut_off) {
    done(archive::lacking, nullptr);
    return;
  }
  auto keep = [this, key, done = std::move(done)](archive::outcome result, const shared_bytes& bytes) {
    if (bytes) {
      bytes_.put(key, bytes, bytes->size());
    } else if (result != archive::absent) {
      result = archive::failed;
    }
    failures_.Increment(result == archive::failed ? 1 : 0);
    done(result, bytes);
  };
  archive::request asked;
  *asked.mutable_wanted() = wanted;
  const auto ask_origins = [this, asked, key](const archive_link::callback& then) {
    link_.ask(asked, origins_for(view_, key), then);
  };
  // The first may join another reader's open call to the gateway, and get its answer.
  const auto from_origins = [ask_origins](const archive_link::callback& then) {
    ask_origins(if_lacking(ask_origins, then));
  };
  const auto fetch_here = [this, wanted, key, from_origins](const archive_link::callback& then) {
    if (wanted.hash().empty()) {  // a page is small, and a viewer needs it before anything else
      from_origins(then);
    } else {
      queue_.add(wanted.SerializeAsString(),
                 std::bind_front(&archive_reader::fetch_for_site, this, key, from_origins), then);
    }
  };
  if (is_gateway && !cut_off) {
    fetch_here(std::move(keep));
  } else {
    link_.ask_among(asked, std::bind_front(&archive_reader::sources_of, this, key, for_site_peer),
                    if_lacking(fetch_here, std::move(keep)));
  }
}

// A site that is cut off from the origins may still get recent video as it gets the feed, from its
// neighbours.
void archive_reader::fetch_for_site(const std::string& hash, const fetch_queue::fetch& from_origins,
                                    const archive_link::callback& done) {
  if (is_cut_off(view_, peers_)) {
    feed_.fetch(hash,
                [done](const shared_bytes& bytes) { done(bytes ? archive::found : archive::failed, bytes); });
  } else {
    from_origins(done);
  }
}

node_id archive_reader::gateway() const {
  node_id last = view_.self();  // the first are the relays, which carry live video
  for (const node_id site_peer : view_.machines_of(view_.own_site())) {
    last = site_.alive(site_peer) ? std::max(last, site_peer) : last;
  }
  return last;
}

// A site peer's request only ever goes on to a higher id, so edges that disagree about who is alive form no
// loop.
std::vector<node_id> archive_reader::sources_of(const std::string& key, bool for_site_peer) const {
  const bool is_gateway = gateway() == view_.self();
  if (is_gateway && (for_site_peer || !is_cut_off(view_, peers_))) {
    return origins_for(view_, key);
  }
  std::optional<node_id> owner;
  for (const node_id edge : view_.machines_of(view_.own_site())) {
    if (!for_site_peer && site_.alive(edge) && (!is_gateway || edge != view_.self()) &&
        (!owner || util::stable_hash(key, edge) < util::stable_hash(key, *owner))) {
      owner = edge;
    }
  }
  if (owner && *owner != view_.self()) {
    return {*owner};
  }
  return is_gateway ? std::vector<node_id>() : std::vector{gateway()};
}

void archive_reader::read_and_recall(const match& of, const archive::item& wanted, callback done) {
  read(wanted, false,
       [this, id = of.info.id(), wanted, done = std::move(done)](archive::outcome result,
                                                                 const shared_bytes& bytes) {
         const bool is_there = wanted.name().empty() && recalled_.find({id, wanted.page()}) != nullptr;
         done(bytes && !is_there && !add_recalled(id, *bytes) ? archive::failed : result);
       });
}

bool archive_reader::add_recalled(match_id id, const std::string& bytes) {
  std::optional<archive::page> page = archive::unpack(bytes);
  if (!page) {
    return false;
  }
  const page_key key{id, archive::page_of(page->seals(0).number())};
  if (recalled_.find(key) != nullptr) {
    return true;
  }
  const std::size_t size = page->ByteSizeLong();
  std::set<std::string> hashes = archive::blobs_named(*page);
  for (const std::string& hash : hashes) {
    places_.emplace(hash, key);
  }
  held_page& held = matches_.recalled(id)[key.second];
  for (model::seal& sealed : *page->mutable_seals()) {
    sealed.set_match(id);
    const millis sealed_ms = sealed.sealed_ms();
    held.push_back(
        std::make_shared<const held_seal>(std::move(sealed), sealed_ms, clock_.now_ms() - retention_ms));
  }
  held.resize(page_segments);
  const auto forget = [this, key, hashes = std::move(hashes)](void* /*nothing*/) {
    matches_.recalled(key.first).erase(key.second);
    for (const std::string& hash : hashes) {
      places_.erase({hash, key});
    }
  };
  recalled_.put(key, std::shared_ptr<void>(nullptr, forget), size);
  return true;
}

}  // namespace touchline::feed
