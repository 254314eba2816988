#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

// etcd's database, which is a bbolt file. etcd checks next to nothing that it reads from there.
namespace tariff::store {

struct Keyspace {
  // Each key that is not deleted, with its newest value.
  std::map<std::string, std::string> values;
  // False if some page or record is not as etcd writes it. `values` then has what could be reached.
  bool whole = true;
  // Something has been written, though it may be gone.
  bool used = false;
  // etcd's own records: each member in JSON, and the release that they all had, such as "3.4.0".
  std::vector<std::string> members{};
  std::string release{};
};

// Takes any bytes. A snapshot is such a file too.
Keyspace ReadKeyspace(std::string_view file);

}  // namespace tariff::store
