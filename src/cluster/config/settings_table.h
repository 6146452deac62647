// Every setting, declared once. Reading, writing and the reference in docs/ all follow these tables.
#pragma once

#include <array>
#include <string_view>
#include <variant>

#include "cluster/config/settings_file.h"

namespace touchline::cluster {

template <class Section>
struct setting {
  std::string_view key;
  std::variant<std::string Section::*, std::uint32_t Section::*, std::uint16_t Section::*, double Section::*,
               bool Section::*, process_role Section::*, std::vector<std::string> Section::*>
      member;
  std::string_view unit;
  std::string_view help;
  bool required = false;
};

constexpr auto top_settings = std::to_array<setting<settings_file>>({
    {"version", &settings_file::version, "", "The version of this file's format."},
    {"keys_dir", &settings_file::keys_dir, "path", "The folder with the cluster's secrets."},
    {"data_dir", &settings_file::data_dir, "path", "Each node stores its data in a folder of its name here."},
    {"listen", &settings_file::listen, "IP address",
     "Where nodes listen: 0.0.0.0 is every interface. If empty, each listens on its own host."},
    {"capacity", &settings_file::capacity, "viewers",
     "What one edge admits. 0 works it out from the edge's share of the cores and its file limit."},
    {"threads", &settings_file::threads, "threads",
     "How many viewer loops one edge runs. 0 shares the host's cores evenly among its edges."},
    {"pin_edges", &settings_file::pin_edges, "",
     "Keeps each edge to its own share of the host's cores. Quicker if each has a whole core to itself."},
    {"link_mbit_s", &settings_file::link_mbit_s, "Mbit/s",
     "What one edge's link carries to viewers. With 0, the edge reads its card and estimates the rest."},
    {"burst_mbit_s", &settings_file::burst_mbit_s, "Mbit/s",
     "Caps the pace of an edge's responses. With 0 the edge finds the pace by itself."},
    {"access_log_one_in", &settings_file::access_log_one_in, "requests",
     "An edge logs one request in so many. With 0 it logs none."},
    {"shared_url", &settings_file::shared_url, "URL",
     "Leads to any ready edge: a load balancer, an anycast address or a name with several addresses."},
    {"https", &settings_file::https, "",
     "Nodes with no certificate_file serve HTTPS under the cluster's own authority, keys/ca.pem."},
    {"certificate_file", &settings_file::certificate_file, "path",
     "A PEM certificate chain, which turns on HTTPS. It is read again when it changes."},
    {"key_file", &settings_file::key_file, "path", "The PEM private key of that certificate."},
    {"ca_file", &settings_file::ca_file, "path",
     "An authority that commands trust for HTTPS, beside the cluster's own and the system's."},
    {"origin_rtt_ms", &settings_file::origin_rtt_ms, "ms",
     "The longest round trip between origins, up to 200. Their timings follow from it. 0 suits up to 20."},
    {"emulate_distance", &settings_file::emulate_distance, "",
     "Delays messages between sites by half their round trip. For rehearsals only."},
});

constexpr auto sign_in_table = std::to_array<setting<sign_in_settings>>({
    {"jwks_url", &sign_in_settings::jwks_url, "URL",
     "The identity provider's public keys, for RS256 and ES256 tokens. If empty, only HS256 is accepted."},
    {"jwks_ca_file", &sign_in_settings::jwks_ca_file, "path",
     "The authority of that URL's certificate. If empty, the system's."},
    {"issuer", &sign_in_settings::issuer, "", "The 'iss' of members' tokens. Required with jwks_url."},
    {"audience", &sign_in_settings::audience, "",
     "A token that has an 'aud' must name this in it. A provider's token with none must have it as "
     "'client_id' or 'azp'."},
    {"matches_claim", &sign_in_settings::matches_claim, "",
     "The claim that lists a member's matches, which every token must then have. If empty, 'matches', where "
     "there is one."},
    {"sponsors_claim", &sign_in_settings::sponsors_claim, "", "The same for a member's sponsors."},
    {"accept_member_secret", &sign_in_settings::accept_member_secret, "",
     "With jwks_url, still accepts HS256 tokens made from member_secret, which every node holds."},
    {"max_sessions", &sign_in_settings::max_sessions, "sessions",
     "What one member may hold at a time in one match, from 1 to 100. A further join ends one."},
});

constexpr auto key_service_table = std::to_array<setting<key_service_settings>>({
    {"headers_file", &key_service_settings::headers_file, "path",
     "Headers for each request to a match's cpix_url, one a line, such as 'Authorization: Bearer abc'."},
    {"ca_file", &key_service_settings::ca_file, "path",
     "The authority of that URL's certificate. If empty, the system's."},
    {"certificate_file", &key_service_settings::certificate_file, "path",
     "A certificate that origins show to the service."},
    {"key_file", &key_service_settings::key_file, "path", "The private key of that certificate."},
});

constexpr auto geo_table = std::to_array<setting<geo_settings>>({
    {"database", &geo_settings::database, "path",
     "A MaxMind DB file of countries or cities, on every edge's host. It is read again when it changes."},
    {"proxy_protocol_from", &geo_settings::proxy_protocol_from, "IP networks",
     "Balancers whose connections to an edge may begin with a PROXY header, such as \"10.0.0.0/24\"."},
    {"trusted_proxies", &geo_settings::trusted_proxies, "IP networks",
     "HTTP proxies whose X-Forwarded-For and country_header an edge believes."},
    {"country_header", &geo_settings::country_header, "",
     "The header in which those proxies give a viewer's country. They must remove the viewer's own."},
});

constexpr auto cdn_table = std::to_array<setting<cdn_settings>>({
    {"url", &cdn_settings::url, "URL", "A cache in front of the shared route. If empty, that route is off."},
    {"carries", &cdn_settings::carries, "",
     "'overflow': the video of those who do not fit. 'video': also that of every app that draws its own "
     "overlay. 'all': everyone's."},
    {"signing", &cdn_settings::signing, "",
     "How viewers' URLs are signed: 'md5' for nginx's secure_link, 'hmac-sha256' for bunny.net, 'akamai' or "
     "'cloudfront'."},
    {"key_file", &cdn_settings::key_file, "path",
     "The key that signs them, on each edge's host. If empty, that is the cluster's cdn_secret."},
    {"key_id", &cdn_settings::key_id, "", "The id that CloudFront gave that key's public half."},
    {"weight", &cdn_settings::weight, "",
     "Its share of the sessions, where each of several is a [[cdn]]. With 0 it only stands by."},
});

constexpr auto archive_table = std::to_array<setting<archive_settings>>({
    {"url", &archive_settings::url, "URL",
     "An S3 bucket for the video of matches with rewind_s. If empty, it stays on the origins' disks."},
    {"region", &archive_settings::region, "", "The bucket's region, for which requests are signed."},
    {"credentials_file", &archive_settings::credentials_file, "path",
     "Holds one line, ACCESS_KEY:SECRET. It is read for each request."},
    {"ca_file", &archive_settings::ca_file, "path",
     "The authority of that URL's certificate. If empty, the system's."},
    {"mbit_s", &archive_settings::mbit_s, "Mbit/s",
     "The most old video that one origin sends to other nodes."},
});

constexpr auto etcd_settings = std::to_array<setting<etcd_section>>({
    {"endpoints", &etcd_section::endpoints, "URLs",
     "An existing etcd to use, in place of nodes with the role etcd."},
    {"prefix", &etcd_section::prefix, "", "Every key that the origins store begins with this."},
    {"ca_file", &etcd_section::ca_file, "path", "The authority of that existing etcd's certificate."},
    {"certificate_file", &etcd_section::certificate_file, "path", "The certificate that origins show to it."},
    {"key_file", &etcd_section::key_file, "path", "The private key of that certificate."},
});

constexpr auto site_settings = std::to_array<setting<site_section>>({
    {"name", &site_section::name, "", "Letters, digits, dots, dashes and underscores.", true},
    {"id", &site_section::id, "",
     "Its place among the sites, from 0. If given, it catches a section that was moved or deleted."},
    {"x", &site_section::x, "ms",
     "A place on a plane, where the distance between sites is their round trip."},
    {"y", &site_section::y, "ms", "The other coordinate."},
    {"shared_url", &site_section::shared_url, "URL",
     "Replaces the value at the top of the file, for viewers who are placed in this site."},
    {"link_mbit_s", &site_section::link_mbit_s, "Mbit/s",
     "What the site's edges can send to viewers together. They share it evenly. 0 if that is not known."},
});

constexpr auto node_settings_table = std::to_array<setting<node_section>>({
    {"name", &node_section::name, "", "Letters, digits, dots, dashes and underscores.", true},
    {"id", &node_section::id, "",
     "Its place among the edges and origins, or among the etcd members, from 0. Checked as a site's is."},
    {"role", &node_section::role, "", "edge, origin or etcd. Etcd member k belongs beside origin k."},
    {"site", &node_section::site, "", "The site of an edge. It cannot change."},
    {"region", &node_section::region, "",
     "The region of an origin. Origins that can fail together have the same one."},
    {"removed", &node_section::removed, "",
     "Marks an origin, and so its etcd member, as gone for good. 'touchline remove' sets it."},
    {"host", &node_section::host, "", "The name or IP address by which other nodes reach it."},
    {"port", &node_section::port, "port", "For viewers, publishers and operators, or for etcd's clients.",
     true},
    {"peer_port", &node_section::peer_port, "port", "For other nodes.", true},
    {"agent_port", &node_section::agent_port, "port",
     "Where an edge tells HAProxy's agent check how much it can take. With 0 it does not."},
    {"public_url", &node_section::public_url, "URL",
     "Where clients reach this node, and no other. If empty, its host and port."},
    {"listen", &node_section::listen, "IP address", "Replaces the value at the top of the file."},
    {"capacity", &node_section::capacity, "viewers", "Likewise."},
    {"threads", &node_section::threads, "threads", "Likewise."},
    {"link_mbit_s", &node_section::link_mbit_s, "Mbit/s", "Likewise."},
    {"burst_mbit_s", &node_section::burst_mbit_s, "Mbit/s", "Likewise."},
    {"certificate_file", &node_section::certificate_file, "path", "Likewise."},
    {"key_file", &node_section::key_file, "path", "Likewise."},
});

}  // namespace touchline::cluster
