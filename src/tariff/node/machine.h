#pragma once

#include <string>

// What tells replicas with one configuration apart.
namespace tariff {

std::string MachineName();

// The machine's name, as one that a policy can hold.
std::string DefaultHostName();

// Whether HOST:PORT stands for all of this machine's addresses.
bool IsWildcard(const std::string& address);

// Where other machines reach one that listens there.
std::string ReachableAddress(const std::string& listen);

}  // namespace tariff
